# A commit-log node filled its disk with the leader's snapshot

`core/snapshot-copy-never-fits`

**Found by** a model tester of the core area.

**How it showed.** The log disks had 2,400 MiB, and were about 60% full. A follower was down while 320 MB were imported, which truncated the Raft log. It started with about 1,000 MiB free, filled its disk with the copy, and exited, in both of the tester's runs and in one repetition. With 5 GiB it became ready.

**Cause.** JRaft copies the whole archive while the member keeps its old archive, snapshot and Raft log. Catching up needed room for two archives.

**Fix.** `SnapshotCopyMonitor` stops a member whose free space is below 48 MiB during a copy, if all its data precedes that snapshot. By then both other members have confirmed its history, and the leader has verified the snapshot. `CommitLogSupervisor` deletes the member's data and starts it again in the same process, and it recovers as from an empty directory. A marker file makes the next start complete an interrupted deletion. An empty member whose disk is too small still exits.

In the tester's case, the member was ready after 271 s on a loaded machine, and its disk never filled.

**Test.** `DiskSpaceTest.memberDeletesItsOutdatedDataIfTheSnapshotDoesNotFit`, seen to fail with the monitor disabled, and `startCompletesAnInterruptedDeletionOfOutdatedData`.

**Cost.** The first, partial copy is wasted, because the leader's request does not state the snapshot's size. After the deletion, the member again needed an answer from both others, until [a later fix](snapshot-deletion-forgets-answers.md).
