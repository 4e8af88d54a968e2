# A partition of another role could be truncated with committed rows in it

**Found by** a model tester, from the cost that [an earlier fix](unowned-partition-stops-source.md) had recorded.

**How it showed.** A superuser added a partition, an amendment wrote to it, and the superuser truncated it. The node noticed and stopped answering, but the row was gone.

**Cause.** Only a partition's owner can give it the statement trigger that refuses `TRUNCATE`.

**Fix.** `UnguardedPartitions` fails the dry run of an amendment that leaves a row in such a partition, and of any import while one exists. The node guards the partition once it has the right owner.

**Rejected.** Refusing all amendments while such a partition exists: jobs create partitions long before they are used. An event trigger needs a superuser.

**Test.** `SideSchemaTest.refusesNewRowsInAPartitionUntilItCanBeGuarded`, which failed without the fix.

**What remains.** Rows that an earlier release wrote to such a partition stay unguarded until it changes its owner. `config check` warns of it. Dropping or detaching any partition is still detected, not refused: the shard stops, and `restore` brings the rows back. The script `detached-partition-stops-shard` shows it.

**An attempt to refuse that**, on PostgreSQL 15. An empty side table with a foreign key to the partitioned table makes the server refuse `TRUNCATE` and `DROP TABLE` of every partition. A dependent view adds nothing. `DETACH PARTITION` still succeeds, and it is how retention jobs begin. The key refuses that only for referenced rows, so the side table would need a row for each mapped one. An event trigger needs a superuser. Not adopted.

A new partition was thought to be unguarded for a second. It is, but only while it is empty: a write notices the changed catalog, and guards it first. `SideSchemaTest.guardsANewPartitionBeforeItsFirstRow` shows that, and needed no fix.
