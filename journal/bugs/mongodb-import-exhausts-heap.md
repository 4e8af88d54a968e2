# An import of long texts made a managed MongoDB source node exit

`access/mongodb-import-exhausts-heap`. Found by a model tester of access control.

**How it showed.** An import of 2,000 texts of 200,000 characters ended a node with a heap of 256 MiB. With such documents stored, so did a backup and 2 of 7 searches.

**Cause.** `ImportStaging` held 2,000 rows of any size. A managed scan held 500 to look up their versions, which by the code explains the backup and the searches.

**Fix.** An import flushes at an estimated 8 MiB, and a batch of version lookups ends at 1 MiB.

**Test.** `LongTextBatchTest`, which failed without the fix. The backup was not repeated.

**Cost and limits.** More round trips for large rows; not measured.
