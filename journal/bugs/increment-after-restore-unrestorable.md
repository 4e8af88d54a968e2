# An increment after a restore could not be restored

**Symptom.** After `restore --all`, `backup --incremental` into the same backup reported success. The next restore failed with "it does not continue from commit", for the whole backup.

**Cause.** The restored log continues from the backup's last commit, but skips numbers there. The replay numbered its commits itself, and did not know that gap.

**Fix.** The replay takes each commit's number from its record. The checksum covers the previous position, so a missing file is still found.

**Test.** `BackupTest.incrementalBackupRestoresToASnapshotATimeOrItsEnd`.
