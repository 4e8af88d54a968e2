# The strongest peers

## Problem

docfed was compared with a central PostgreSQL that joined and summed in every search. An administrator who may copy all data
would precompute those, or use a search engine. The target: twice a tuned OpenSearch's rate at p99 <= 50 ms, and a lower p99 at 1,500/s.
**Both are missed.**

## OpenSearch 3.5.0

[The last section](#plans-and-steps-of-every-peer) lists the tuning. Its settings were not timed one by one. The decisions:

| decision | why |
|---|---|
| the derived fields stay in `_source` | excluding them makes the server rewrite each document and store a recovery copy. Answers are 85 KB, against docfed's 80 KB |
| an amendment indexes the whole dossier, with an external version | concurrent writes to a hot dossier need no lock or retry. The driver builds the document, so a real pipeline's cost is not counted |
| the translog syncs before each acknowledgement | docfed's log does too |
| answers are compared after each run | during it they are up to 1 s stale and name no snapshot |
| one blocking HttpCore connection for each client | the driver shares the cores. It uses 0.16 to 0.45 ms a search, and docfed's, which checks every answer, 0.22 to 0.51 |

3 million dossiers took 58 s to index and 101 s to merge, and 4.0 GB. docfed took 35 s to import and 19 s to build its views, and 3.7 GB.

### Method

3 million dossiers of seed 4127; docfed at b4fd9446, with the example's views in its mediator. Each system and its driver ran on the same 16 cores of a
32-core AMD EPYC virtual machine. Meanwhile OpenSearch was paused, or docfed's idle nodes were moved to the other cores.
Poisson arrivals, one amendment for ten searches, no large fetches. docfed had 4,000 connections, authentication and its audit log; OpenSearch had 256 connections and neither.
The systems alternated, on processes that had served at least 60 s of traffic. Each run began with 8 s of warm-up, and **held each rate for 15 s**, not the 60 s that the target requires.
After each rate, 300 answers were compared in full. None differed.

**The machine was shared.** Test suites and another cluster ran unpinned, and at times filled all 32 cores.

| run | system | load average at its start | p99 ms at 1,500/s | server CPU ms a search | higher rates: p99 ms (CPU ms) |
|---|---|--:|--:|--:|---|
| 1 | docfed | 22 | 7.4 | 2.76 | 5,000: 21 (1.92); 6,500: 50.6 (1.64); 8,000: 147 (1.44) |
| 1 | OpenSearch | 19 | 5.2 | 1.69 | 6,500: 39 (1.49); 9,000: 75 (1.42); 11,000: 8,937 (1.22) |
| 2 | docfed | 35 | 1,615 | 2.43 | 5,000: 100 (1.66); 6,500: 46% missed (1.90); 7,200: 123 (1.46) |
| 2 | OpenSearch | 42 | 6.4 | 1.87 | 6,500: 6,590 (1.57); 9,000: 479 (1.29); 10,000: 848 (1.25) |
| 3 | docfed | 47 | 10.0 | 2.83 | 5,000: 38 (1.81); 6,500: 25 (1.43); 7,200: 176 (1.41) |
| 3 | OpenSearch | 28 | 6.6 | 2.23 | 6,500: 5,644 (1.79); 9,000: 2,454 (1.55); 10,000: 6,644 (1.49) |

Earlier trials held each rate for 10 s, also on the shared machine. OpenSearch then reached 9,000/s at p99 32 ms (1.15 ms of CPU), but had 142 and 2,062 ms at 6,000/s.
docfed had 66 and 55 ms at 6,000/s.

### What the runs show

- At 1,500/s OpenSearch had the lower p99 and CPU time in all three runs. In run 1, docfed's 2.76 ms were 1.57 in the mediator, 0.87 in the sources and 0.33 in the commit log.
- At 6,500/s their CPU times overlap: 1.43 to 1.90 ms against 1.49 to 1.79. docfed's cost falls with the rate.
- The highest rates are not resolved. Within 50 ms, docfed held 5,000/s in run 1, no rate in run 2 and 6,500/s in run 3; OpenSearch held 6,500/s in run 1, and only 1,500/s in the others.
  The other jobs probably explain most of that: CPU times near 1.4 ms would allow either system about 9,000/s. Nothing suggests a factor of two.
- OpenSearch's CPU time at 1,500/s grew from run to run. Its index kept the amendments of all runs; whether they or the other jobs are the cause was not isolated.
- In run 2, docfed's backlog began in the warm-up, while all cores were busy, and lasted 3 s into the measured period.

## Central PostgreSQL

The header table now stores the duty gap, the largest unpaid and disputed amounts, inspection flags, and arrays of commodities and traders, with partial indexes.
The tuner times one statement on these columns against the two older plans. It chose that for 12, 14 and 8 of 17 kinds of search. For lookups and trader histories it equals the older statement.
No trigger maintains the columns, because this peer gets no amendments.

300,000 dossiers, 4 cores of the shared machine (load average 76 to 105), 4 clients in a closed loop, 8 s, alternating on one database. No compared answer differed.

| plans | searches/s | p99 ms | server CPU ms a search |
|---|---|---|---|
| without the columns | 2,291, 2,632, 2,616 | 14.7, 13.7, 13.1 | 1.42, 1.27, 1.28 |
| with them | 3,007, 3,580, 3,403 | 12.0, 10.3, 11.2 | 1.13, 0.95, 1.01 |

The gain is 30 to 36%. It was not measured at 3 million, so the older figures of that size understate this peer.

## Plans and steps of every peer

`benchmarks/peers.sh` installs OpenSearch 3.5, PostgreSQL 18 and Trino 434 with `micromamba`, and PgBouncer from
Debian, into a work directory, where it also keeps the loaded databases and the results. PostgreSQL
and PgBouncer require a password that each invocation generates. Trino listens on loopback without a login,
so its database role can only read the generated data. OpenSearch also listens on loopback without a login.

| peer | plan |
|---|---|
| central OpenSearch | a copy of each dossier with its first 500 items, in one shard that is sorted by id and merged into one segment after the load. Precomputed flags, sums and commodity prefixes make each search one filter. No replica, query cache or concurrent segment search |
| central PostgreSQL | all data in one database, with stored sums and flags in the header table and partial indexes on them. For each class, the fastest of one statement on those columns, one with subqueries, and a staged plan, each with generic and custom plans, timed on the loaded data |
| postgres_fdw | 33 databases. The client stages each search: ids from the most selective source, a filter at the next, the top 50 of each port, then the collections |
| Trino | the same databases and stages, through PgBouncer |

The steps `opensearch` and `docfed` get the same Poisson rates and one amendment for ten searches, and no large fetches.
For OpenSearch, the driver applies each amendment and indexes the whole dossier again; that work is not server CPU.
A write is on disk when it is acknowledged, and searchable up to 1 s later. Its answers therefore have no
snapshot, so 30 searches of each class are compared after each run, when all amendments are searchable.

The step `docfed-postgresql` runs docfed on those 33 databases, with their tables and indexes as they
are, through the PostgreSQL store in managed mode. Its CPU time includes the
database server's, which runs without fsync here too; the commit log syncs as always. It gets amendments but, like the peers, no large fetches. Its headline is the
highest Poisson rate at p99 <= 200 ms, because neither federated peer reaches 50 ms. The amendments
change the databases, so the next step that needs them loads them again.

The steps `docfed-managed` and `docfed-read-only` compare the federated path with postgres_fdw: they have no
views and, like the peers, no amendments. Their headline is the highest Poisson rate at p99 <= 700 ms, which is about
postgres_fdw's own. `docfed-read-only` maps each port's code as a constant, as the partition bounds of
postgres_fdw do. In all peers' tables, the required fields are `NOT NULL`. The step `adopt` loads and adopts the databases beforehand.

The steps `central`, `fdw` and `trino`, unless docfed has adopted their tables, and `docfed-postgresql` end by counting torn reads. For 8 s, one client reads a dossier by id while
another raises its `declared_value` and one `item_value` about ten times a second: in one amendment
for docfed, and in two commits back to back for the federated peers. A read is torn if the declared
value is not the sum of the item values.

All systems get the same data, search generator and cores, clients included, and a sample of each
one's answers is compared with the same independent evaluation. The SQL peers run closed loops at several
client counts, without amendments; central PostgreSQL, OpenSearch and docfed get a search for the highest Poisson rate at
p99 <= 50 ms. The comparison favours the peers: they have no
authentication, audit log or capability limits, PostgreSQL runs without fsync, and their plans know each date
window's id range. A staged plan's joins run in the client, so part of its cost is driver CPU.
