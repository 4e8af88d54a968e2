# A restore of a series drops increments that it holds

**Found by** a model tester of backups.

**How it showed.** All disks were lost after a periodic full backup and before its first increment. The restore lacked 116 amendments that the predecessor's increments held.

**Cause.** The newest backup with a manifest was chosen, and its increments began only after that manifest.

**Fix.** A successor gets its manifest once its increments have passed its predecessor's. For a series of format 3, a backup without increments gives way to a predecessor whose files hold its position and reach further. The highest number alone would be wrong, because a restore renumbers. `--until TIME` compares with the end of the log's copy, not with the manifest's time.

**Test.** `BackupTest.seriesRestoresFromThePredecessorThatReachesFurther`. It failed without the fix.
