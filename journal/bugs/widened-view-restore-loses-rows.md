# A backup from before a wider view restores without the adopted rows

**Id:** `verify-databases/widened-view-restore-loses-rows`. Open.

**Found by** a model tester of the fixes for external databases.

**How it showed.** A managed MongoDB collection had one document outside its view. After a backup with `--mapped-fields-only`, the view was widened to include it. The database was dropped and the backup restored. The node became ready, and complete answers lacked the document.

**Cause.** The backup holds no header outside the view. `AdoptionCommits` records a checksum only for appended fields, so a wider selection adopts rows without a commit that a restored database would fail.

**Fix.** None yet. `AdoptionCommits` should also record the rows of a widened selection, with the selection in its import id.

**Test.** The script of this name in `docfed-system-tests/src/test/known-issues`, which is expected to fail.
