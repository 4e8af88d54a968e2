# A later default on an appended column blocks a restore

`operator/appended-column-default-blocks-restore`

**Found by** a model tester of the operator area.

**How it showed.** Back up a managed PostgreSQL source, create a document, and append a field whose column is empty. Give the column a default, and restore the backup into the emptied tables. The replayed create got the default instead of NULL, and the node stayed `recovering` with "lacks the values that shard shop adopted at commit 4".

**Cause.** `RowUpsert` and `CopyLoad` omit the columns that a logged row predates, so a replay takes the current default, not that of the first insert.

**Open.** One fix was tried: before a replay, read the log ahead for adoption commits with checksum 0, and up to each insert NULL into the nullable columns of its fields. The script and a new system test passed with it. It was left out because the existing system tests could not be run in time.

**Rejected without a trial.** Always writing NULL brings back [replayed-import-erases-default](replayed-import-erases-default.md). Clearing the columns at the adoption commit could erase the owner's values after a later remapping.

**Test.** The script of this name, as an expected failure.
