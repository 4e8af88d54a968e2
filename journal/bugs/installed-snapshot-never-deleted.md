# A commit-log node never deleted the snapshot that it had copied

`storage/installed-snapshot-never-deleted`

**Found by** a model tester of [refused-imports-fill-log-disks](refused-imports-fill-log-disks.md).

**How it showed.** On disks of 600 MiB, the two log nodes that had been emptied during a fault test had about 60 MiB free, and the third 258 MiB. Every import and large amendment got 413. Each copied snapshot stayed beside the newer ones until the node restarted. Once compactions have replaced the files that it shares with the archive, it takes as much space as the archive had.

**Cause.** JRaft 1.4.1 deletes a snapshot when its last reader is closed, and never closes the reader of an installed one.

**Fix.** `RaftStateMachine` closes that reader after loading it. JRaft does close the reader of the snapshot at the start, and a second close would delete the current snapshot, so the state machine closes one only after it has followed a leader.

**Test.** `CommitLogNodeTest.installedSnapshotIsKeptOnlyUntilTheNextOne`, seen to fail without the close.

**Cost.** None. A release of JRaft that closes the reader itself requires removing this close.
