# An owner's DDL, locks and transactions

## Rows that change without a trigger

The guard refuses other sessions' writes, but `DROP TABLE partition`, `DETACH`, `ATTACH` and `ALTER COLUMN ... USING` fire no trigger. Each changed a managed shard's rows outside the commit log, so replicas and views disagreed.

| option | verdict |
|---|---|
| An event trigger | Needs a superuser. |
| Dependencies that block the DDL, such as naming the columns in a trigger | Blocks the harmless `integer` to `bigint` too, and not `DETACH`. |
| Refuse after any such DDL until an operator overrides it | Dropping an empty partition would stop the source, and the override would prove nothing. |
| A running sum of row hashes, verified by a scan only after suspicious DDL | Chosen. Costs two statements for each changed table in a write's round trip, and one more scan at adoption. |

The sum is adjusted once for a write, because a transaction cannot prune the versions of a row that it updates for every change. That gained less than we guessed: the write-heavy conformance test on an owner's tables took 104 s without checksums, 136 s with one adjustment for each change, and 131 s with one for each write (single runs on a shared machine).

The hash is over canonical text, so a change of type that keeps the values passes. `hash_numeric` would be faster, but ignores the sign.

A scan is needed if a relation has gone, a new one has rows, a mapped column has another number or type, or both a file and a column's catalog row have changed. `VACUUM FULL` changes only the first and `SET NOT NULL` only the second.

No statement may run between the DDL and the check. A managed statement therefore calls a function that is declared immutable and reads the catalog: the planner folds it, and plans again after DDL. A read-only source cannot create functions. Its batches end with a prepared statement that has the literal `'now'`, which the server evaluates only when it analyzes the statement again.

## One snapshot for a read-only subquery

The rows, the count of a cut collection and the search for invalid values were separate statements. A test that commits between them showed a header of one version beside the item count of the next, and an invalid row that the answer had skipped and the check no longer saw.

A `REPEATABLE READ` transaction alone adds a fault: a snapshot from before a `TRUNCATE` sees neither the old rows nor the new. So the transaction locks its tables first. Where `LOCK` is refused, as with column privileges, the table's file number is part of the compared definitions.

Numbers and dates out of range no longer count as undecidable: they compare correctly, and looking for them cost every range filter a second statement. We tried to distrust `NOT NULL` on foreign tables too. The test failed on PostgreSQL 18, whose planner trusts the constraint and drops the check, so such a constraint counts as the owner's assertion.

## Locks

The trial run of an amendment waited for an owner's row lock on the shard's only writing session. It now waits 20 ms, and refuses that amendment. A lock that is taken between the trial and the commit still delays the shard, because commits apply in order. The node then reports it after 3 s. Holding the row lock from the trial on would need an open transaction for each intent.

## Silent connections

A new connection proved only that the server was alive. The probe now looks up the waiting session. An idle backend is not enough, since the node may be building a large statement, so the node's thread must also be inside the driver's socket code, at two probes in a row.

## MongoDB

Counting every ObjectId as unmapped data would have made each backup need `--mapped-fields-only`. The engine instead derives the `_id` of its own inserts from identity and key, so only the owner's are reported.

The guard's validator refuses all writes, so a trial write cannot test the owner's. An aggregation matches the new documents against it instead.

## The resulting design

### The owner's DDL and locks

Every statement fails after DDL on its tables, and the node then compares their definitions.

| The owner | The node |
|---|---|
| Adds an index, an unmapped column, a constraint or an empty partition; runs `VACUUM FULL` | continues. Until it has guarded a new partition, within about a second, any role with the privilege can truncate that. |
| Changes a mapped column's type, rewrites or replaces it; drops or detaches a partition; attaches one with rows; renames an enum's label | is `recovering` while it scans the table. It continues if the mapped values are those that it has written, as after `integer` to `bigint`. Otherwise it names the table: undo the change, restore the database, or give the tables back and adopt them again. |
| Drops or disables `docfed_guard` | goes to `recovering`, and names the table. |
| Locks a row, as with `SELECT ... FOR SHARE`, or a table against writes | refuses the amendments that need the lock with `OVERLOADED`, after 20 ms. Others continue. |

### Failures of the server

| Event | Result |
|---|---|
| The server is down, or does not respond for about 6 s | The source is unreachable. The node stays up and retries. |
| One connection becomes silent, as behind a firewall that has dropped it | The node finds its session waiting or gone in `pg_stat_activity`, and closes both ends after about 5 s, or 20 s within a transfer. |
| The server restarts, fails over, or is restored from files or with `pg_restore --clean` | The node answers nothing until it has replayed the commit log from the database's position. A copy without side tables is adopted only if it holds exactly the rows of the first adoption, by a checksum in the node's directory and in the commit log. With `create_tables`, stop the node during `pg_restore`, or the two conflict. |
| The copy lacks an imported file | The node stays `recovering`. Restore a newer copy. Or drop the side schema, empty the tables and the node's directory, and use a replica or a backup; both refuse by default if unmapped columns hold data. |
| The guard is dropped or disabled | The node goes to `recovering` at its next check of the connection, and names the table. Restore a copy, or enable the trigger if nothing was written. The same holds for a renamed table. |
| A second node is pointed at the database | It stays `recovering`. |
