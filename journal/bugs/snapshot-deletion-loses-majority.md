# A commit-log node deleted its data while the majority needed it

`core/snapshot-deletion-loses-majority`

**Found by** a model tester of the commit log. The fix of [snapshot-copy-never-fits](snapshot-copy-never-fits.md) caused it, and no release had it.

**How it showed.** An outdated follower copied a snapshot of 210 MiB, which would have left about 35 MiB free. The other follower was killed during the copy. At 48 MiB free, the member deleted its data, and then stayed `recovering`. The leader had no majority, although two members ran. This was one run.

**Cause.** The deletion starts before the copy is known to fail. An emptied member again needs an answer from both others, which the copying member already had.

**Fix.** Below 48 MiB, `SnapshotCopyMonitor` stops the member only if every other member answers. Otherwise the copy continues. If it then fills the disk, the member deletes its data instead of exiting, so the cluster still recovers without an operator when the third member returns.

In two runs of that case, the member finished its copy and caught up. With a disk that was 40 MiB too small, it deleted its data at the failed write, and caught up after the third member had started.

**Test.** `SnapshotCopyMonitorTest.copyContinuesWhileAnotherMemberIsUnreachable`, seen to fail with the condition disabled. Only the run above covers the deletion after a failed write.

**Cost.** While a member is unreachable, a copy can fill the disk for a moment. A member that fails between its answer and the emptied member's restart, about a second later, still left the leader without a majority, until [a later fix](snapshot-deletion-forgets-answers.md).
