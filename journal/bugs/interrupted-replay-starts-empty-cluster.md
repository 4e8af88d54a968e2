# The cluster starts empty after an interrupted replay

**Found by** a model tester of backups.

**How it showed.** `restore --all` was killed while it replayed increments. `cluster start` then began a new log, and answered with no documents.

**Cause.** The log's directories were marked only after the replay. A refused restore had also overwritten `placement.json`.

**Fix.** `restore --all` and `recover` check and mark them before they open the backup.

**Test.** `BackupTest.incrementalBackupRestoresToASnapshotATimeOrItsEnd`. It failed without the fix.
