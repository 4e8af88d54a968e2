# A continuous backup supersedes the real one with an empty cluster

Fixed.

**Found by** a model tester, by reading the code.

**How it showed.** `backup --continuous` keeps trying a full backup while a shard is down. All disks are then lost, and the nodes start empty. The next attempt succeeded, and `restore --all` returned none of 100 documents. The real backup was an old subdirectory, which operators delete.

**Cause.** Only increments checked that the log continues the series.

**Fix.** A backup that supersedes another checks that the log contains that one's last commit, before it begins and before its manifest. Otherwise the command exits.

**Test.** `ContinuousBackupTest.loseAllDisksWhileAFullBackupIsPending`.
