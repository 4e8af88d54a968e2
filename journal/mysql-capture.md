# Capturing MySQL and MariaDB

## The problem

[Capture](live-capture.md) needs four things of a database: whole transactions in commit order, a barrier, a way to wait until delivered transactions are visible, and a proof of continuity. PostgreSQL has slots, logical messages and snapshots for those. The binary log has none of them, and omits some changes by design.

## Invariants

L1 to L7 hold. The batch, the lease and the commit log's part are unchanged. These give what they assume of a stream:

- **M1** A transaction is in the binary log before any query sees it and before its commit returns. So the log's end, read at time t, is a **barrier** for t: the stream delivers it once it has passed that offset, between two transactions.
- **M2** A read starts only after the delivered transactions are visible. MySQL: every GTID that was owned after their delivery has been released. MariaDB: `binlog_snapshot_position` has passed them. Both: `XA RECOVER` no longer lists a delivered XA transaction. A new stream starts at an offset before which all is visible.
- **M3** A position continues only within one run of one server. It holds the file's creation time and server id, the offset, and the checksum of the last event, which is read again. A file that does not end with a rotate event, or whose successor says that the server has started, ends continuity.
- **M4** The barrier, the scan and the stream reach the same server run. No connection reconnects, and each sees the named lock that the stream's session holds. A new connection checks that every 2 s, and that the server is no replica.
- **M5** Every event is understood, known to be harmless, or a discontinuity.
- **M6** An XA transaction's rows are delivered at its commit. A position also names the oldest prepared transaction, from which a resumed stream replays without delivering. The commit of an unknown transaction is a discontinuity, unless it precedes the scan.
- **M7** The columns are bound after the stream's first offset, and a resumed stream's must have the same fingerprint. So an event is decoded with a wrong layout only before a DDL event that ends the stream, in a batch that still awaits its barrier.

```
 REPLAYING ── the last event matches ──> BETWEEN ── GTID ──> IN GROUP ── XID, COMMIT, DDL ──> BETWEEN
     │                                      │ barriers           │ XA PREPARE: rows are kept
     └── passed without a match ──> discontinuity <── M3, M5, M6 ┘ XA COMMIT: they are delivered
```

`BinlogCursor`, `TransactionDecoder` and `ChangeDecoder` are these states, without I/O.

## Traps

All were seen on MySQL 8.0.33, MySQL 9.6.0 or MariaDB 10.11.19, and have tests.

| Trap | Rule |
|---|---|
| InnoDB's cascades have no events. MySQL 9.6 logs them, unless `innodb_native_foreign_keys` is on | The foreign keys are followed to a fixed point. A delete that cascades by the identity alone becomes `DeleteItems`, a range tombstone in the batch, unless the event says that `foreign_key_checks` was off. Any other is a discontinuity |
| MariaDB logs rows and then `ROLLBACK TO`, if the transaction has written a MyISAM table | discontinuity |
| A session can choose statements, minimal images or partial JSON | discontinuity. A statement can reach a table through a view or a trigger, so its text is not searched |
| `binlog_ignore_db` drops DDL by the session's default database | any filter is refused |
| A server can run with its log off between two runs | M3 |
| After a reset, the same file and offset can hold an event of the same size | M3 |
| A commit that awaits a semi-synchronous replica is sent while invisible | M2 |
| MySQL compresses a transaction into one event, and MariaDB single events | decompressed one event at a time |
| The log has no signedness, labels or character sets by default | they come from the catalog, under M7 |
| A query prints six digits of a `FLOAT`, and a `TIMESTAMP` in the session's zone | the scan selects expressions that yield the same cell as the log, and one decoder reads both |
| MySQL's `latin1` is neither ISO 8859-1 nor Java's cp1252 | each single-byte table is read from the server |
| The catalog shows a label's characters above U+FFFF as `?` | refused |
| A collation equates ids that docfed keeps apart | the scan continues in the column's own order, and a reread filters by the exact id |
| An XA transaction without a write is not logged | an amendment always writes a row |

`sql_log_bin = 0` leaves no trace at all. The tables' definitions are compared every 2 s, and the manual names the rest as a limit.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| The barrier | the log's end | A heartbeat table needs DDL and four writes a second in the owner's database. It would have proved visibility without GTIDs |
| The position | file, offset and checksum | GTID sets survive a failover, but prove nothing about a replica that was filtered or written to, and the two products' differ. A failover costs a resynchronization |
| A restart of the server | always resynchronizes | Continuing if `sync_binlog` and `innodb_flush_log_at_trx_commit` are 1 misses a run without the log, and data files that were restored beside newer logs |
| Cascades that cannot be derived | resynchronize, with a warning from `config check` | Refusing would exclude most schemas for the sake of a lookup table whose keys never change. Reading the documents again needs their ids, which the parent's row lacks |
| The client | 500 lines of the protocol | Connector/J is under the GPL and MariaDB's driver under the LGPL, and neither reads the log. `mysql-binlog-connector-java` 0.40.2 is under Apache-2.0, but runs no general queries, and sends the password in clear text whenever a server asks, also without TLS |
| Column names from `binlog_row_metadata = FULL` | not required | It is off by default, and DDL resynchronizes anyway |
