# The PostgreSQL store

All figures are from a shared 32-core machine with a load average of 50 to 100, so they show proportions, not limits.

## Exact SQL or a recheck

A recheck in the node needs the rows, which rules out `LIMIT`, counts and sums in the database. So every condition is exact:

- Text: the column's own `=` (which uses its index, and may ignore case or padding) AND the same test with `COLLATE "C"`. The second is left out for a deterministic collation. `COLLATE "C"` everywhere would be simpler, but an index serves only its own collation, even in a database whose default is `C`.
- Local times are converted in Java, not with `AT TIME ZONE`, which uses no index. Reading a repeated hour as its later instant makes the conversion monotonic, so ranges and top-k run on the raw column.
- One bug got past the random conformance suite, which draws only recent dates: the year 1 was written as `1-01-01`, which PostgreSQL reads as 2001. A boundary test and the independent review both found it.

## Generic and custom plans

The first version left the choice to PostgreSQL. `pg_stat_statements` over 30 s of the mix at 500/s, 200,000 dossiers:

| statement | calls | plans | execution ms | planning ms |
|---|--:|--:|--:|--:|
| fetch line items | 7,345 | 0 | 5,429 | 0 |
| find payments by status and amount | 582 | 9 | 3,445 | 3 |
| all | 138,622 | | 27,325 | 549 |

The find had settled on a generic plan, 5.9 ms a call, which cannot use the owner's partial index. Planning it takes 0.3 ms. Finds without a short id list are now planned for their values. Fetches need the opposite: with a visible array of one or two ids, the custom plan always looks cheaper than the generic one, so the array is hidden behind `(SELECT $1)`.

## One statement for a fetch

Several statements in one call would also be one round trip, but each takes its own snapshot, which tears a read-only source's documents. A fetch is one `LATERAL (... UNION ALL ...)` instead. A cursor needs a transaction and so a second round trip; it is used only after a first attempt has reached 4,096 rows.

The condition that hides later imports first stood outside the lateral subquery. PostgreSQL 15 kept the row order; 18 did not, and the conformance suite failed there. It is now inside.

## Noticing a restored database

The node keeps its position in memory, and a pool reconnects silently, so a restored database would answer with old rows.

| option | verdict |
|---|---|
| compare the position once a second | up to a second of wrong answers |
| read the position in every statement | exact, but every read visits a row that every write updates |
| a session lock of the writer, which each new pooled connection must find taken | chosen. Covers restarts, failovers and file copies, and costs nothing per read |
| compare the OID of the state table, as a constant that the planner folds | chosen as well, for `pg_restore --clean` into a running server, which ends no session |

The first version opened a database again as soon as the state table was back, and adopted any empty table without a guard. During a long `pg_restore` that would have guarded a table before its rows arrived, and then answered without them. The state now lists the guarded tables, and the node waits until each has its trigger, which `pg_restore` creates after the rows.

## Throughput at 3 million dossiers

The goal was three times postgres_fdw on the same databases. Tuning used seed 1 on 10 cores of the shared machine, where postgres_fdw reached 292/s. Each row is one run, with the changes of the rows above.

| step | offered/s | p99 ms | CPU ms/query | PostgreSQL | source nodes | calls a search |
|---|--:|--:|--:|--:|--:|--:|
| start | 500 | 2,365 | 16.3 | 6.3 | 7.6 | 6.0 |
| start | 600 | 7,746 | 14.5 | 5.4 | 6.9 | 6.1 |
| the advisor charges 600 µs for a database call | 700 | 102 | 10.3 | 4.5 | 3.1 | 2.2 |
| the same | 800 | 1,153 | 9.8 | 4.9 | 2.9 | 2.2 |
| grouped sums, sum cache, id span, pool of 8 instead of 16 | 900 | 52 | 7.6 | 2.5 | 2.9 | 2.1 |

In the last run the advisor also built a view of the unpaid dossiers' items, so that row does not isolate the store's changes. The final comparison, with seed 7 on a quiet machine, is [below](#comparison-with-postgres_fdw-and-trino). It measured commit 010a4cb.

### The cost of a call

The first guess was slow SQL. The largest cost was in fact the 30 port nodes, about 5 ms a search for 3.8 fetches. A call wakes a JVM that is too rarely busy to be optimized, and then a backend. The advisor charged the 80 µs of an embedded call, and had not built the ports' row view after two minutes of traffic with pauses. It now charges by the kind of store.

### Sums

`duty_gap` is 3% of the searches. Its two sums over thousands of ids took half of the execution time in `pg_stat_statements`, and set the p99. For 4,000 ids, prepared and warm:

| statement | line items, ms | payments, ms |
|---|--:|--:|
| `EXISTS` and a scalar subquery for each id | 31 to 42 | 21 to 24 |
| one lateral aggregate for each id | 31 to 32 | |
| `= ANY(ids) GROUP BY id`, with two counts to detect a NULL | 29 to 31 | |
| the same with `coalesce(value, 'NaN')`; chosen | 26 to 27 | 6 to 8 |

With the array visible to the planner, planning the grouped statement took 42 ms, so it is hidden at any length.

Grouping gains little on 22 items a dossier, where the time goes to adding numerics. The federation already declares `stored_sums: [duty]`, which this store ignored. A side table would have needed a full scan at adoption and a statement in each write, and would still cost an index probe; it was not built. The node caches the sums instead, since it sees every write. Judging by the rows of the two sum statements, it served about 80% of the ids within a minute of reaching 600/s. The traders are Zipf, so uniform traffic would fill it more slowly.

### The span of bound ids

For thousands of ids and an `EXISTS` on line items, a statement took 100 to 160 ms on average. The planner may scan the filter's index, and knew no id range for it. It now gets the first and the last id. This was not measured alone.

### Zone maps

`min` and `max` over a date window would read the window's whole index range, so `getBounds` first returned all ids. The node now keeps the extremes of about 1,000 id blocks. Cached views have their own bounds, so this matters only without them. With `cache_mib: 0`, 40 searches/s, 60 s of warm-up, three alternating runs:

| | PostgreSQL CPU ms/query | p99 ms | `top_value` p50 ms |
|---|---|---|---|
| no bounds | 47, 48, 55 | 494, timeouts, timeouts | 330, 8,151, 9,486 |
| zone map | 37, 37, 37 | 241, 251, 363 | 121, 117, 151 |

Another job used some of the cores, which may explain the two collapses. The CPU column is the reliable one.

## Without views

600,000 dossiers on 8 cores of a machine that others kept at a load average of 50 to 200. Each row is one run with the changes above it, so only large differences count. A search makes 35 calls. postgres_fdw answered 219/s and 246/s there, at 33 and 31 ms of CPU.

| step | JVMs | offered/s | CPU ms/query | PostgreSQL | source nodes |
|---|---|--:|--:|--:|--:|
| start | default | 100 | 77 | 31 | 42 |
| measured choice of plans; waiting workers share a round trip | C1 only | 150 | 52 | 18 | 27 |
| bound ids are looked up, not found along the order's index | C1 only | 150 | 44 | 14 | 24 |
| tried: the mediator writes every 10 ms | C1 only | 200 | 37 | 13 | 19 |
| tried: that, and virtual threads on one carrier | C1 only | 200 | 34 | 12 | 18 |
| one thread runs a whole batch, without collecting | C1 only | 150 | 42 | 15 | 21 |
| it collects for 10 ms | default, third minute | 300 | 22 | 10 | 10 |

The highest rate at p99 <= 700 ms, one run each, was 78/s at the start and 463/s at the end in managed mode, at 16 ms of CPU. Read-only mode reached 425/s at 18 ms. These include that period's changes to the mediator's planner. At 240/s, read-only mode took 31 ms while each batch read the catalog, and about 25 ms at 280/s once it no longer did. The CPU of a search falls as the rate rises, because batches grow.

The goal of twice postgres_fdw at 3 million dossiers was missed: 1.3 to 1.9 times in managed mode, and 0.6 to 1.2 times in read-only mode before it stopped reading the catalog for each batch ([the runs](#the-comparison-without-views)). At that size PostgreSQL takes two thirds of the CPU, so fewer and smaller calls are what is left: every bound id goes to all 30 ports, and read-only ports have no zone maps.

**Plans.** Planning took 29 s beside 36 s of execution, and ten times the execution for the commonest finds. The server's automatic choice cannot fix that: it had picked the generic plan that misses a partial index. The node now reads the server's clock around one execution in eight, and gives the slower mode about 2% of the time. Planning fell to a fifth of the execution time. Timing at the client was rejected, because on a busy machine it measures the run queue.

**Bound ids.** With 1,700 ids, an order and a limit, the planner expects every id to exist, and walks the order's index. A port has one in thirty, so it read the whole table: half of all execution time. The sort key is now wrapped so that no index serves it.

**Batches.** The first design let blocked workers share a round trip. Batches averaged two statements, and each call still woke a thread twice; under overload, elapsed times moved whole shapes to the bulk workers, which made it worse. Virtual threads helped little. What costs is running a long path with cold caches in 33 processes, so one thread now does all the work of a batch, and collects calls only when they are frequent. Pacing in the mediator would delay calls to every kind of source, and would not help with many mediators.

JDBC has no way to send different prepared queries in one round trip: a joined text is a new statement for each combination, and `executeBatch` drops rows. `StatementBatch` uses the driver's executor, and a test checks that each statement is prepared once. Parameters need declared types, or the driver ends the round trip after each statement.

**Read-only mode** makes 55 calls a search, because of the id probes and the lack of zone maps. With columns that allow NULL in required fields, each subquery is a transaction of several statements; the peers' tables had none declared, and now have `NOT NULL` for every system.

## Not built

- A scan for view builds. They find ids and then probe two indexes for each. The search view over all dossiers took 17 to 20 s on a cold cluster with 16 cores, and the row view 8 to 9 s. On 10 shared cores, 100 searches/s timed out during the first 20 s.
- Fewer transactions for an amendment. It takes about 12 over its sources, each with a second round trip for the commit.
- A faster adoption. It took 30 s before it had a checksum of each row's text, and takes 85 to 100 s with it, in one backend for the 66 million line items.

## The resulting design

### Pushdown and indexes

A subquery is one statement, and every value in it is a parameter. Comparisons are exact whatever the column's collation and the session's time zone: under a collation that ignores case, the column's own index finds the candidates and `COLLATE "C"` decides.

| To serve | Index |
|---|---|
| every fetch | `(identity)` on the header, `(identity, key)` on a collection |
| `=` and `IN`, newest first | `(column, identity)` |
| a range or top-k | `(column)` |
| an equality together with a range | `(equality column, range column)` |
| a prefix | `(column text_pattern_ops)`, or a plain one if the collation is `C` |
| identity or key order on text | one with `COLLATE "C"`, unless that is the column's collation |

`docfed config check` names those that the declared capabilities lack. It counts no partial index. For a view, or a table that others inherit from, it asks the planner about each single column.

Counts and sums over the items of given ids take one index scan if the source holds only that collection. For a managed source with a numeric identity, `stored_sums` keeps each document's sum in the node once a query has read it, until the document changes. A sum holds up to 4 million documents, in 64 MiB.

Such a source also turns a window on a date or time field of the header into an id range. The first query that needs this starts a scan of the header table, which records the field's extremes for about 1,000 blocks of ids. No query waits for it. It is repeated after a restart or an import.

#### Batches and plans

Quick subqueries that arrive together share one round trip. From 100 subqueries a second on, a node also collects them for a while, which grows to 10 ms at 400 a second. A statement that takes over 4 ms on average runs on a connection of its own. If one fails or takes over 250 ms in a batch, all of that batch run again singly. So does a read-only subquery that needs the further checks.

Fetches, writes and lookups by id reuse a prepared plan. For every other statement the node measures a generic plan against planning for the values, at the server, and takes the faster. So partial indexes work, and a lookup by an indexed column is not planned each time. A fetch of more than 4,096 rows reads through a cursor. A cancelled or expired subquery is cancelled at the server within about 100 ms, or ends with its batch.

### Read-only mode

A subquery reads one snapshot of the database, so it sees all of an owner's transaction or none of it. Rows outside the view are ignored.

A bad row fails only the subqueries that read its value, or whose answer may depend on it: a NULL in a required field or an unknown code, in a field that is filtered or ordered by. A number or date out of its field's range compares as in PostgreSQL, and fails only where it is read.

Looking for such rows, and for duplicate keys, takes further statements. `NOT NULL` and a unique index spare them, unless the constraint is `NOT VALID` or other tables inherit from the table.

## Comparison with postgres_fdw and Trino

The customs searches on 3 million dossiers in 33 databases of one PostgreSQL 18 server. Servers and clients share 16 cores of an otherwise idle AMD EPYC virtual machine.

```sh
benchmarks/peers.sh --dossiers 3000000 --seed 7 --cores 0-15 --duration 10 fdw trino docfed-postgresql
```

| Three runs | Searches/s | p99 ms | Server CPU ms/search | Torn reads of a hot dossier |
|---|---|---|---|---|
| docfed, managed mode, commit 010a4cb | 2,363, 2,363, 2,167 | 60, 79, 34 | 5.3, 5.3, 5.5 | 0 of 14,295 |
| postgres_fdw, staged by hand | 369, 388, 329 | 684, 637, 797 | 43, 40, 48 | 54 of 1,177 (5%) |
| Trino 434, staged by hand | 9.1, 9.6, 9.9 | 1,839, 1,767, 1,448 | 1,017, 946, 906 | 21 of 29 (72%) |

docfed's worst run is 5.6 times the best of postgres_fdw, and about 200 times Trino. No compared answer was wrong. All of docfed's figures in this section are from that commit.

- docfed's figure is the highest Poisson rate with p99 <= 200 ms, held for 10 s beside one amendment for every ten searches. The next higher trials, at 2,468, 2,468 and 2,263/s, had a p99 of 479, 313 and 312 ms. Offered 3,200/s, it answered 1,800 to 1,950/s.
- A peer's figure is its throughput in a closed loop without amendments: the best of 16, 32 and 48 clients for postgres_fdw, and 8 clients for Trino.
- Each row is from a separate virtual machine of the same size. Every run of docfed and postgres_fdw had new processes.
- Trino's runs followed one another after 100 s of warm-up. A docfed cluster without traffic may have shared its cores, so the ratio uses 10.7/s, the best of an earlier measurement.
- The databases were on a tmpfs, without fsync, and had been adopted before the runs. Adoption takes 85 to 100 s at this size. docfed's commit log was on disk.
- Of docfed's CPU, PostgreSQL takes 2.1 ms, the source nodes 1.9, the mediator 1.0 and the commit log 0.3.

Those figures depend on materialized views, which answer most filters. Read-only sources are never copied into one.

### The comparison without views

3 million dossiers on 16 cores, three alternating runs without amendments, while another benchmark used the machine's other 16 cores. A search makes 39 calls to managed databases, and 62 to read-only ones. No compared answer was wrong.

```sh
benchmarks/peers.sh --dossiers 3000000 --seed 4123 --cores 0-15 --duration 5 adopt fdw docfed-managed docfed-read-only
```

| Three runs | Searches/s | Times postgres_fdw | PostgreSQL's CPU ms/search | Source nodes' |
|---|---|---|---|---|
| docfed, managed | 484, 622, 622 | 1.3, 1.5, 1.9 | 20, 14, 15 | 7.5, 4.8, 4.8 |
| docfed, read-only, an earlier build | 346, 262, 410 | 0.9, 0.6, 1.2 | 30, 36, 26 | 8.1, 12.4, 6.9 |
| postgres_fdw, staged by hand | 370, 415, 329 | | 43, 38, 49 | |

docfed's figure is the highest rate at p99 <= 700 ms, held for 5 s; postgres_fdw's p99 was 650 to 810 ms. That build's read-only mode read the catalog for every batch. Without that, one run at 600,000 dossiers on 8 cores of a busy machine gave 425 searches/s read-only, 463 managed, and 246 for postgres_fdw.
