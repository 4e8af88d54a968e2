# Capturing MySQL and MariaDB

## The problem

[Capture](live-capture.md) needs four things of a database: whole transactions in commit order, a barrier, a way to wait until delivered transactions are visible, and a proof of continuity. PostgreSQL has slots, logical messages and snapshots for those. The binary log has none of them, and omits some changes by design.

## Invariants

L1 to L7 hold. The batch, the lease and the commit log's part are unchanged. These give what they assume of a stream:

- **M1** A transaction is in the binary log before any query sees it and before its commit returns. So the log's end, read at time t, is a **barrier** for t: the stream delivers it once it has passed that offset, between two transactions.
- **M2** A read starts only after the delivered transactions are visible. MySQL: every GTID that was owned after their delivery has been released. MariaDB: `binlog_snapshot_position` has passed them. Both: `XA RECOVER` no longer lists a delivered XA transaction. A commit of a batch waits only 200 ms for that, because a later transaction may have its id. A new stream starts at an offset before which all is visible.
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

`sql_log_bin = 0` leaves no trace in the log. The tables' definitions and creation times are compared every 2 s, and the [verification](#verification) finds the rest. The creation time is there because a dump of a server with GTIDs turns the log off and recreates equal tables. It also changes with `CREATE INDEX` and `OPTIMIZE`, which the first version passed without a resynchronization.

## Verification

Unlogged writes left the mirror wrong for good, and so did two failed statements that the servers log wrongly. `MirrorVerifier` reads pages of the mirror's ids from the tables, and then scans for ids that the mirror lacks. `BatchComparison` decides what the mirror should hold, so views, invalid rows and withheld items need no second rule.

Under traffic, most differences are changes in flight. The verifier has the session watch those ids, passes a barrier, compares them again, and passes another. A document that still differs, and has had no event and no amendment, proves a gap.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The repair | a resynchronization | Reading only that page again keeps the source fresh while it is known to be wrong, and shows a large unlogged transaction in parts for a whole pass |
| Where it runs | its own thread and connection | On the session's thread, one read of a table without a suitable index would make the source stale |
| What is compared | pages of documents | A checksum of the tables needs a snapshot at a known offset, which MySQL lacks. A spooled scan needs the source's size on disk for every pass |
| The rate | 19 times as long a pause as the last read took | A fixed count of documents a second ignores their size and the server's load |

`CaptureSimulation` runs passes among its faults and fails if one asks for a resynchronization. It then commits an unlogged transaction, and the mirror must converge. That found a withheld header whose unlogged delete the first version ignored.

One run on MariaDB had 100,000 documents of four items, at a load average of 100 and without the optimizing compiler. Three unlogged writes were noticed after 106, 83 and 71 s, each near the end of a pass. Before that, 25 s of 2,700 new headers a second among items without one, beside updates and 356 amendments, caused no resynchronization and no stale answer.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| The barrier | the log's end | A heartbeat table needs DDL and four writes a second in the owner's database. It would have proved visibility without GTIDs |
| The position | file, offset and checksum | GTID sets survive a failover, but prove nothing about a replica that was filtered or written to, and the two products' differ. A failover costs a resynchronization |
| A restart of the server | always resynchronizes | Continuing if `sync_binlog` and `innodb_flush_log_at_trx_commit` are 1 misses a run without the log, and data files that were restored beside newer logs |
| Cascades that cannot be derived | resynchronize, with a warning from `config check` | Refusing would exclude most schemas for the sake of a lookup table whose keys never change. Reading the documents again needs their ids, which the parent's row lacks |
| The client | 500 lines of the protocol | Connector/J is under the GPL and MariaDB's driver under the LGPL, and neither reads the log. `mysql-binlog-connector-java` 0.40.2 is under Apache-2.0, but runs no general queries, and sends the password in clear text whenever a server asks, also without TLS |
| Column names from `binlog_row_metadata = FULL` | not required | It is off by default, and DDL resynchronizes anyway |

## Checks

A model of the server would have only the behaviour that its author knew, so the seeded histories of `RandomHistoryTest` run on the real servers: interleaved ordinary and XA transactions, failing statements, cascades and new files, with streams that resume up to 20 commits back. The mirror must equal the database without a resynchronization. `CaptureSimulation` covers the range tombstone together with crashes and lost messages, but does not run these decoders.

The tests detect eight injected defects: no derived cascade, no replay of prepared transactions, no wait for visibility, no check for a restart, no check of `ROLLBACK TO`, an idle server taken for a stalled one, no check of a prepared amendment's rows, and no check of a move's deletes.

## What went wrong

- An owner that uses one XA id for all its transactions could make the id look unfinished at a first load. That was a wrong guess at the cause of the last failure below, but is possible. The ids are now listed before the first offset too, and one that has been absent since counts as finished.
- The seeded histories then stalled on the same habit. An empty XA transaction is prepared without an event, so capture waited for the earlier commit to leave `XA RECOVER`, and never saw why it did not.
- The check for a stalled stream counted a barrier that had just been emitted, so an idle server was disconnected about every 12 s. Only a cluster that was left idle showed that.
- Every decoding error is a discontinuity, so a mistake in the decoder appeared only as endless resynchronizations. The system test now also asserts that a killed node causes none.

## Measurements

One source with a million headers and 4 million items. The server, three log members, the mediator and the node shared 4 cores of a machine with the given load average. These are single runs, and the sums of both tables equalled the database's after each.

| What | MySQL 9.6, load 40 | MariaDB 10.11, load 48 | MySQL 9.6, load 143 |
|---|---|---|---|
| `cluster up`, with 5 s of warm-up, and the node's CPU | 23 s, 31 s | 23 s, 29 s | 33 s, 34 s |
| A million rows in one transaction, and the node's CPU | 11.7 s, 20 s | 10.2 s, 18 s | 15.7 s, 21 s |
| A backlog of 40,000 transactions of two rows, and the node's CPU for each | 3.0 s, 199 µs | 2.9 s, 193 µs | |
| Largest lag beside 773 transactions/s | | | 297 ms |
| 300 amendments of one client, p50 and p99 | 16, 31 ms | 17, 30 ms | 24, 38 ms |

The load is thus at least 43,000 documents or 215,000 rows a second including the cluster's start, at 6 µs of the node's CPU a row in a cold JVM. Four cores would allow about three times that. Catching up runs at 13,000 transactions a second. The stream alone decodes a million-row transaction in 1.6 s, and a compressed one in 1.1 s, with a heap of 96 MB, so the comparison and the commit take the rest. The cost to the owner's throughput is not measured.
