# A replayed NULL violates the constraint of an appended column

`operator/replayed-null-violates-check`. **Open.**

**Found by** a model tester of [the fix for later defaults](appended-column-default-blocks-restore.md), which caused it.

**How it shows.** After a backup, an item is inserted and deleted, so its PostgreSQL table is empty. A field is appended whose column has a default, and `CHECK (reason IS NOT NULL)` or a `NOT NULL` domain. After a restore of the backup, the shard stays `recovering`. It recovers with the right rows once the `CHECK` is dropped.

**Cause.** The empty table's checksum says that the field was NULL in every row, so the replayed insert writes NULL. `MappedTable.countWrittenColumns` keeps the default only for a column that is declared `NOT NULL`.

**No fix was built.** The other fix stays, because its bug needs no empty table. Repeating a refused insert with the default is untried.

**Test.** The script of this name, which is expected to fail.
