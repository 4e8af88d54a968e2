# A replica whose disk hung made large reads time out

**Ids:** `history/stalled-replica-disk`, `storage/heavy-query-stalled-replica`

**Found by** model testers of the history and storage areas.

**How it showed.** Writes blocked on the disk of one of two replicas, and one amendment committed through the other. Large downloads then stopped after their first megabytes until their timeout, on every retry, and the stalled node was shown as `ready`.

**Cause.** The node answered pings, and a subquery waited without limit for a commit that was being applied. Bulk calls are not hedged.

**Fix.** `ProgressMonitor` compares the node with its replicas while it applies a commit. If another has been ahead for 2 s, the node reports `recovering` and refuses the reads that wait, so they move to the other replica. A long write alone is no evidence, because a large commit is slow on all replicas. A probe of the disk that takes 10 s marks even an only replica as stalled.

**Test.** `StalledReplicaTest.replicaThatCannotApplyIsBypassedAndReportedUntilItResumes`. No run without the fix is on record.

**Cost.** A node that is applying asks its replicas for their status twice a second.
