# A later default on an appended column blocks a restore

`operator/appended-column-default-blocks-restore`

**Found by** a model tester of the operator area.

**How it showed.** Back up a managed PostgreSQL source, create a document, and append a field whose column is empty. Give the column a default, and restore the backup into the emptied tables. The replayed create got the default instead of NULL, and the node stayed `recovering` with "lacks the values that shard shop adopted at commit 4".

**Cause.** `RowUpsert` and `CopyLoad` omit the columns that a logged row predates, so a replay takes the current default, not that of the first insert.

**Fix.** Before a replay, `EmptyFields` reads the log ahead for adoption commits with checksum 0, which says that their fields were NULL in every row. Up to such a commit, the store inserts NULL into those columns. Existing rows are not changed, and the checksum is still compared. A `NOT NULL` column keeps its default, because its table may have been empty at the edit. MongoDB and the embedded store have no defaults.

**Rejected without a trial.** Always writing NULL brings back [replayed-import-erases-default](replayed-import-erases-default.md). Clearing the columns at the adoption commit could erase the owner's values after a later remapping.

**Limit.** The fields of one edit share a checksum. If any had values, the replay takes the defaults for all, and the manual asks for a new backup. So it does for edits before a forced adoption or mapping.

**Test.** `AppendedDefaultTest`, which failed before the fix, and `AppendedFieldTest.insertThatPrecedesAnEmptyFieldWritesNullIfAllowed`.

**Cost.** A recovering node of an external database with an appended field reads its missing commits twice. The time was not measured. No format changes.
