# A document whose fragments keep changing cannot be read without snapshots

`mongo-http/snapshotless-busy-document-fails`. **Open.**

**Found by** a model tester of the fixes to reads.

**How it shows.** Two endpoints sign a new URL in every response, and each query that reads both gets 502. On a loaded machine, an owner updated one order in two collections of a standalone MongoDB server. Of 8 lookups, none failed with 100 ms between the updates, 4 with 20 ms, and 7 with 5 ms. The previous release answered all, but could tear the document.

**Cause.** The [repeated reads](http-or-across-endpoints-misses-document.md) never agree.

**Options.** None was built. Returning the last read brings the torn documents back, since the responses do not tell a new signature from an update. More reads help a busy document, but not signed URLs. Those need a new setting that excludes a field from the comparison.

**Test.** The script `snapshotless-busy-document-fails`.
