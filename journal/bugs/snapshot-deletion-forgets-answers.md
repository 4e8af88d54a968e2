# One failure during a commit-log node's deletion left no majority

`core/snapshot-deletion-forgets-answers`

**Found by** the model that fixed [snapshot-deletion-loses-majority](snapshot-deletion-loses-majority.md), from the code. No release had it.

**How it showed.** A snapshot of 210 MiB did not fit on an outdated follower. The other follower was killed as soon as the first logged that. The emptied member was still `recovering` 90 s later, so the leader had no majority.

**Cause.** The restart after the deletion discarded the `RecoveryGate`, and a new one opens only when both other members have answered.

**Fix.** Those answers only bound what a member may have promised, and a process that keeps running knows such a bound: the maximum of its gate's floor, its term, the entries that it has appended and the snapshot that it has loaded. `CommitLogSupervisor` starts the emptied node with an open gate of that floor.

In the same case, the member caught up 29 s after the kill, and none of 410 acknowledged amendments was missing.

**Test.** `DiskSpaceTest.memberDeletesItsOutdatedDataIfTheSnapshotDoesNotFit`, whose case with a stopped follower was seen to fail with a new gate. `RecoveryGateTest` checks the bound.

**Cost.** None. Nothing commits until the copy has ended, and a member whose process restarts still needs both others.
