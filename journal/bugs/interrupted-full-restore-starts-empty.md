# After an interrupted `restore --all`, the cluster started empty

`operator/interrupted-full-restore-starts-empty`

**Found by** a model tester of the operator's tools.

**How it showed.** `restore --all` was interrupted while it unpacked the log. Repeating it said that the directory held a commit log. The cluster then became ready with 0 of 5 documents, and reused version 1.

**Cause.** A partly restored directory looked like a new member's to the node, and like a log to `restore`.

**Fix.** `restore` writes the file `restoring` into each commit-log directory before anything can fail, and removes it when all nodes are restored. A node refuses to start with it, and a repeated `restore` overwrites such a directory. The scratch files that an earlier release left count as that marker.

**Test.** `BackupTest` and `LogIntegrityTest.partlyRestoredDirectory...`.

**Cost.** After a failed `restore --all`, the log's directories must be restored or emptied before they start.
