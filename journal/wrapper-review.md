# Review of the PostgreSQL, MongoDB and HTTP wrappers

## Problem

The conformance suite tests what a wrapper's author thought of. It cannot find a wrong assumption about the database, because the test shares it. So a model that wrote none of the three wrappers read them for such assumptions. The authors or the reviewer then fixed the mismatches.

The reviewer worked from its knowledge of the manuals, and then tried the serious suspicions on real servers (PostgreSQL 15.18, MongoDB 8.3.7). The evidence column says which. "Read" means that nothing was run. Three points were also looked up: PostgreSQL's rule for two-digit years (pgsql-general, "Using YY-MM-DD date input"), `$merge` with a partial index (MongoDB's DOCS-14827), and "Bypass Schema Validation" in MongoDB's manual.

## PostgreSQL

| Assumption | What PostgreSQL does | Evidence | Outcome |
|---|---|---|---|
| `y-MM-dd` is a year-first literal | A first field of under three digits is the month under `DateStyle` MDY. The year 1 was **written as 2001**, `0012-03-04` as `2004-12-03`, and the year 99 failed | Run | Fixed: years are padded |
| `relkind = 'r'` is durable | Crash recovery **empties** an `UNLOGGED` table, while the state table keeps its position | Run | Fixed: refused in managed mode |
| `pg_partition_tree` lists every table that a `SELECT` reads | It omits `INHERITS` children, so they had no guard trigger | Run | Fixed: recursion over `pg_inherits` |
| A statement after a lock sees earlier commits | Not if the database or role defaults to repeatable read. Two loads could miss a duplicate id | Read | Fixed: the session sets read committed |
| No value depends on the session's zone | pgJDBC sends the JVM's zone, which a `timestamptz` read as text follows | Read | Fixed: the session sets UTC |
| The cast of a float to `numeric` is exact | It keeps 6 or 15 digits: the `real` 12345.67 was read as 12345.70, and an amendment of another field wrote that back. The text form alone is no remedy: it prints the `real` 9e9, which docfed may have written, as 8.999999e9 | Run, after a first reading had found it consistent | Fixed: the cast if it converts back to the float, else the text form |
| Any version, pooler and policy works | `regcollation` needs version 13. A transaction pooler loses session locks. Row-level security hides rows | Read | Documented; a policy is an error in managed mode |

Read and found consistent: collations and `~>=~`, `char(n)` padding, repeated local times, CSV quoting in `COPY`, cursors needing a transaction, the pool's rollback, repeated cancel requests, and asynchronous commits flushed by a later synchronous one.

## MongoDB

| Assumption | What MongoDB does | Evidence | Outcome |
|---|---|---|---|
| A restored database is a consistent older state | A logical restore recreates the guard validator first, which then refuses every row, while the side collections load. The store opened at its old position with **no rows** | Run, by replaying a restore's commands; `mongorestore` was not installed | Fixed: row counts in the state record |
| The validator stops other writers | It does not apply to deletes | Read | The row counts detect it; documented |
| `$set` creates a dotted path | Not below a `null`, which reads accept. The committed change could never be applied | Run | Fixed |
| Any unique index on the key serves `$merge` | A partial one gives error 51183, after the import has committed | Run | Fixed |
| Any collection can be managed | A transaction cannot write to a capped one | Run | Fixed: refused, as are expiring ones and views |
| A range matches every number or the type test does | NaN matches neither, so the row was left out without an error | Run | Fixed |
| `authSource` is in the URL's text | With `mongodb+srv` it may be in the TXT record | Read | Fixed: the driver parses it |
| The driver fails a read on a lost server | Only new operations fail, after a heartbeat of up to 12 s. With a warm pool and a paused server, two queries in a row ended in `TIMEOUT` after 8 s instead of a partial answer | Run | Fixed: 2 s heartbeats, and `OperationGate` interrupts running reads. 4.0 s in the test |
| A `MongoTimeoutException` is an outage | The wait for a busy pool throws it too, after the 2 s of server selection | Found by the mixed differential test, not by this review | Fixed: `OperationGate` queues until the deadline |

A wrong guess: one write of 500,000 rows fails at the store, so such an amendment seemed to stop the source for good. But the log cuts a commit into 256 KB parts, and the store gets one at a time. End to end, dropping a 500,000-item document completed. A first test of the paused server also misled: its pool was cold, so the connect timeout gave the right answer.

## HTTP

All by reading.

| Assumption | What the protocol or library does | Outcome |
|---|---|---|
| `Retry-After` means overload | With 503 it means an outage. `OVERLOADED` kept `allow_partial` from skipping the service | Fixed |
| Guava's `RateLimiter` never exceeds its rate | It stores a second of permits, so one second can hold twice the rate | Fixed: `RequestSchedule` spaces requests evenly |
| Without `Accept-Encoding` the body is not encoded | Any coding is then acceptable | Fixed: `identity` |
| A failed exchange is a missing answer | It may be a refused certificate, which was neither logged nor named | Fixed |
| Pages together hold every row | Numbered pages skip a row if an earlier one is deleted, and a misspelled `next` pointer looks like the last page | Fixed later, although this review thought that a client cannot detect either. See [owners-data.md](owners-data.md) |

## Still open

The wrong answers that this review left open are in [owners-data.md](owners-data.md).

- `Retry-After` dates in the two obsolete HTTP formats are ignored, so the ordinary backoff applies.
- Authentication, TLS and failover between several members were read, but not run.
