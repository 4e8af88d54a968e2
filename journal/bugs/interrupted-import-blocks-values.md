# An interrupted import kept its unique values and its disk space

`operator/interrupted-import-blocks-values`, `storage/interrupted-import-leak`. Found by model testers of the operator and storage areas.

**How it showed.** After Ctrl-C during an import, a PostgreSQL source refused the file's unique values for good, also after a restart. An interrupted `--generate` started from scratch after any commit, and its first copy stayed on disk: 11.8 MB instead of 5.9 MB.

**Cause.** A node kept a finished part until it committed or its importer discarded it. A generated import's id contained the snapshot.

**Fix.** An importer renews a lease at the nodes every second. A node has the log abandon a silent import, and then deletes it: after 4 s if an external store refuses another write or another import has committed, and otherwise after an hour, or a week if it can be resumed. A generated import keeps its id in the log's metadata until it commits or is abandoned.

**Test.** `AbortedWriteTest`, `SourceNodeTest.finishedImportWithoutAnImporterIsAbandonedAfterAnother`, `StagedImportTest`, `ShardRangeTest.interruptedGenerationResumesAfterAnotherCommit`.

**Cost.** An importer that is paused or cut off for that long fails, and must be run again. Any refusal by the store counts as a possible conflict.
