# A replayed NULL violates the constraint of an appended column

**Found by** a model tester of [the fix for later defaults](appended-column-default-blocks-restore.md), which caused it.

**How it showed.** After a backup, an item is inserted and deleted, so its PostgreSQL table is empty. A field is appended whose column has a default, and `CHECK (reason IS NOT NULL)` or a `NOT NULL` domain. After a restore of the backup, the shard stays `recovering`. It recovers with the right rows once the `CHECK` is dropped.

**Cause.** The empty table's checksum says that the field was NULL in every row, so the replayed insert writes NULL. `MappedTable.countWrittenColumns` keeps the default only for a column that is declared `NOT NULL`.

**Fix.** `NullCheck` has PostgreSQL evaluate the column's domain and its own checks for NULL. If they refuse it, the insert takes the default: no row with NULL can have existed at the edit, so the later commits delete this one. A check of several columns is not evaluated.

**Test.** `AppendedFieldTest.insertThatPrecedesAnEmptyFieldTakesTheDefaultIfNullIsRefused`, which failed without the fix.
