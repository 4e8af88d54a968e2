# Reading `covered-until` on S3 fails at random

**Found by** a model tester of backups.

**How it showed.** 1 of 16 reads beside a running backup got 412.

**Cause.** The read took the ETag from a HEAD request, and the object was replaced before the GET.

**Fix.** The first range has no condition, and gives the size and the ETag. That also saves one request for each increment of a restore.

**Test.** `ObjectStorageTest.smallObjectIsReadAlthoughItIsReplaced`. It failed without the fix.
