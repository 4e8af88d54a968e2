# The archive's compactions filled a commit-log node's disk

`storage/log-compaction-fills-disk`

**Found by** a model tester of [refused-imports-fill-log-disks](refused-imports-fill-log-disks.md).

**How it showed.** Valid files of 40 MB were imported one after another onto log disks of 512 MiB without reserved blocks. With about 200 MiB free before the import, a log node exited with "No space left on device", in both runs. The one that was restarted exited again. All members hold the same data, so they reach that point at about the same time. One run with 900 MiB passed, and so did one on a build before that fix, which refused imports much earlier.

**Cause.** The check of free space reserves 64 MiB. An automatic compaction of the archive rewrites level 0 and the base level, which is hundreds of megabytes, before it deletes its input. RocksDB also preallocated up to 70 MB for each output file. Nothing stopped a compaction that did not fit, and a restart began it again.

**Fix.** `CompactionThrottle` reads the free space every 20 ms while it is below 2 GiB. When it drops below 48 MiB, the running compactions are aborted, which deletes their output, and automatic ones are disabled until 64 MiB more are free than after the abort. The reclaimer retries an aborted compaction after the next deletion, and stops flushing at 128 files in level 0. The archive no longer preallocates.

In three runs of the same imports, every node suspended its compactions once or twice, and none exited.

Rejected without building them: RocksDB's `SstFileManager`, which logs and sleeps for a second in the thread that the Raft log shares each time it postpones a compaction, and an estimate of the next compaction's size, which uploads during the compaction would invalidate.

A wrong guess: that the reclaimer's flush after each refused import would cause these compactions. Eight tiny refused imports with 140 MiB free and 180 MB of live data caused none.

**Test.** `DiskSpaceTest.archiveIsNotCompactedWhileTheDiskIsNearlyFull`, seen to fail without the suspension. Only the runs above cover the abort of a running compaction.

**Cost.** While compactions are suspended, scans read more files. The speed without preallocation was not measured. A disk that small amendments fill completely still stops its node.

## The first fix was incomplete

`core/compaction-abort-is-late`

**Found by** a model tester of the core area.

**How it showed.** Valid files of 10 MB were imported onto log disks of 420 or 512 MiB. A node exited with "No space left on device" in each of the tester's three runs, and in one of two repetitions. One compaction's output grew from 48 MiB free to 0. Disks of 4 GiB passed.

**Cause.** An automatic compaction checks for an abort once in 1,024 keys, which is 256 MiB of chunks. The margin was 48 MiB.

With that fixed, two of two runs on 420 MiB still ended in an exit, while files of the Raft log grew. The explanation is from the code: a truncation's tombstone is flushed with the newest entries, so RocksDB rewrites all that remain. A truncation usually frees as much, but one that follows the reclaimer's frees nothing.

**Fix.**

- Automatic compactions run only above 48 MiB plus twice the archive's size, at most 688 MiB. The archive opens with them disabled.
- While they are suspended, the reclaimer also attempts a compaction that may not fit, once level 0 has four files. RocksDB cancels a manual compaction at its next key.
- The Raft log skips a truncation that would keep 32 MiB more than it frees (`RaftLogSizes`). A later one deletes those entries.

No node exited in five runs, on disks of 380, 420 (twice), 460 and 512 MiB.

A wrong guess: that manual compactions stop as late, and need a cancellation flag of their own. `ManualCompactionTest` passed without one, and stays to check that assumption.

A suspension also cancels the reclaimer's compaction. A first version retried that in the next pass, when a new snapshot already linked the old files, and `deletedChunksReleaseTheirDiskSpaceOnEveryMember` failed intermittently. The retry now precedes the snapshot.

That test still failed in one of five runs, with a small archive and a large snapshot. The explanation is from the code: a follower applies another deletion during a pass, whose snapshot then includes the last entry but links uncompacted files. [A later fix](snapshot-keeps-deleted-chunks.md) replaces such a snapshot.

**Test.** `DiskSpaceTest.noCompactionStartsThatCouldFillTheDiskBeforeItsAbort` and `RaftLogTruncationTest`, both seen to fail without their part of the fix.

**Cost.** Compactions stop earlier, so a nearly full archive has more files and less compression. After the disk has been enlarged, writes may wait for the first compaction, which was not measured. Values far above 640 KiB can still overrun the margin, in a compaction of more than 640 MiB.
