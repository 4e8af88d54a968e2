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
