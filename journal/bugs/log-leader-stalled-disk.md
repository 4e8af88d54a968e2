# A stalled disk of the commit log's leader stopped all amendments

`storage/log-leader-stalled-disk`, `history/stalled-leader-disk`

**Found by** model testers of the storage area and of request histories.

**How it showed.** The leader's file system was frozen. After about 64 MB of amendments, each got 202 for as long as the disk stalled. No election happened, and all nodes were `ready`.

**Cause.** Followers commit entries without the leader's disk, and heartbeats need none. The applying thread blocked once the archive's write buffers were full.

**Fix.** `DiskMonitor` times the Raft log's append and the archive's write. A member withdraws if the others have committed an entry that its own append has not written for 3 seconds, or if an apply takes 8 seconds. It then sends and accepts no Raft message and answers as no leader, which needs no disk, and returns when the write ends. A slow append alone only makes it `recovering`, so that equally slow disks cause no elections.

**Test.** `DiskMonitorTest` and `LogIntegrityTest.leaderWhoseDiskStalls...`.

**Cost.** A leader whose fsync takes 3 seconds longer than its followers' causes an election.
