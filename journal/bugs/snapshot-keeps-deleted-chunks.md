# An idle commit-log node's snapshot kept the space of deleted chunks

`core/snapshot-keeps-deleted-chunks`

**Found by** a model tester of the commit log. No release had the reclaimer.

**How it showed.** `DiskSpaceTest.deletedChunksReleaseTheirDiskSpaceOnEveryMember` failed in one of five runs. The archive was small, but its snapshot still linked the deleted chunks after 90 s.

**Cause.** If its snapshot already ends at the last entry, JRaft reports success without saving another. `SpaceReclaimer` took that for a new snapshot. This affects every snapshot between a deletion and its compaction: the deletion is applied during a pass, the compaction does not fit at first, or the applied bytes trigger the snapshot.

**Fix.** `RaftStateMachine` counts the snapshots that it begins. Until one has begun after the last compaction, the reclaimer has the leader append an entry without effect, a `DiscardChunks` of no chunks, and tries again in its next pass.

A first attempt deferred the snapshot if chunks had been deleted during the pass. That only narrowed the race, and is removed. Rejected without building it: refusing such a snapshot on the applying thread. A member whose compaction does not fit needs the snapshot to truncate its Raft log.

**Test.** `DiskSpaceTest.snapshotOfTheLastEntryIsReplacedAfterACompaction`, which failed without the fix for a leader and for a follower.

**Cost.** One more small Raft entry and flush after such a compaction, and only if the log is idle.
