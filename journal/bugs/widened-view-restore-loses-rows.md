# A backup from before a wider view restores without the adopted rows

**Id:** `verify-databases/widened-view-restore-loses-rows`.

**Found by** a model tester of the fixes for external databases.

**How it showed.** A managed MongoDB collection had one document outside its view. After a backup with `--mapped-fields-only`, the view was widened to include it. The database was dropped and the backup restored. The node became ready, and complete answers lacked the document.

**Cause.** The backup holds no header outside the view. `AdoptionCommits` records a checksum only for appended fields, so a wider selection adopts rows without a commit that a restored database would fail.

**Fix.** Before a wider selection takes effect, `AdoptionCommits` commits a checksum of the rows that only the new selection includes, with both selections in the manifest. Changes to those rows are refused until then. A store passes the commit only if it has them. A managed PostgreSQL store refuses rows outside its view when it adopts a table, so it has no such rows and is not scanned.

**Test.** `WidenedViewRestoreTest`, which failed without the fix. The earlier backup stays `recovering`; a later backup and the owner's original rows both recover.

**Cost.** One scan of each widened collection. Views that an earlier build widened have no such commit.
