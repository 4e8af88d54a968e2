# The first check of release 0.4.0

Seven model testers, none of whom had written the code, worked beside the authors of the fixes. Three tested 92d34892 for about 45 minutes each, and four tried to break the fixes for 25 to 30 minutes each. The machine had a load average of 100 to 190, so no time here measures speed. [Earlier checks](last-check.md) used the same method.

| Subject | Finds | What held |
|---|--:|---|
| The core | 6 | Four recorded runs with 14,215 commits and 94 faults, among them power loss and stalled, full and failing disks |
| Clients and connectors | 6, two of them also found above | Parquet and Arrow, ODBC, node-postgres, MongoDB with authentication, and 7,182 amendments beside synchronous standbys |
| The operator's tools | 8 | The rolling upgrade from 0.3.0, data and backups of all three earlier releases, `join`, `drain`, and a change of the authority |
| Fixes of live sources and of PostgreSQL | 8, two of them regressions | Computed counters with two and three replicas, and moves within one table |
| Fixes of writes, policies and SQL | 2, both regressions | Two recorded runs with 49 faults, including one-way cuts of the log's leader, and 1,778 grouping-set queries against PostgreSQL 18 |
| Fixes of backups, the log and placement | 4 | The rolling upgrade from 0.3.0 to a5d7d225, with 1,572 amendments, and restores across renames, drops and a split |
| Fixes of MySQL and MongoDB | 7, two of them regressions | Loads under faults, a failover with 2,035 acknowledged amendments, and 15,000 invalid rows |

Seven finds are open, each with its script and its row in the README: `mysql-table-dump-passes-as-alter`, `old-disks-undo-revocation`, `mysql-aborted-create-exhausts-counter`, `until-refuses-added-empty-database`, `restore-revives-removed-node`, `restore-drops-users-alerts` and `restart-refuses-live-requests`. The others are fixed, and described in [bugs](bugs).

## Fixes that no tester has tried

Rebaselines, imports over dropped data, lost successors of moves, S3, the HTTP cursor's total, MySQL triggers that write another source, the visibility rule on live sources, the console, later pages of items, interval time zones, password rotation, `config check --values`, the memory share of cursors, imports against MongoDB's indexes, and most fixes of the testers' own finds. No rolling upgrade ran after a5d7d225.

## Changed tests

The testers compared each changed test with its earlier form, and found these less strict:

- `LiveMysqlTest` runs `--reapply` for any divergence, which could hide a false one.
- `CaptureSimulation` renews the lease in its fault-free phase. Seed 39 failed without that.
- `RebaselineCommandTest` no longer covers a successful `--export` alone.
- `HostFilesTest` lacks the 10 s bound of the script that it replaces.

Nobody has reviewed the later changes of `LogMemberEditTest`, `AdoptionTest` and `FeedContextTest`.

## Leads

Seen once, without a script:

- Elements of an array in a CSV file ignore `--date-format` and `--decimal-mark`, so one text gave two dates. A CSV `DOUBLE` accepts the rounded `1.23457E+11`.
- With `amendment_id` in a connection's options, `DISCARD ALL` restores it, and a repeated `UPDATE` reports rows but changes nothing.
- `SET d = $2, ts = $2` drops the time. A widened type causes no `resynchronize` in the feed.
- `cluster upgrade` from a checkout to a distribution exits with 0 and upgrades nothing, probably because the agents inherit `DOCFED_LIBRARY_DIRECTORY`.
- ODBC with `UseDeclareFetch=1` fails every `SELECT`, because it declares `WITH HOLD` cursors.
- After a field is dropped, an open cursor names healthy sources as unreachable.
- A managed PostgreSQL source refuses queries while its synchronous standby is down. Blocked MySQL sessions accumulate during a semi-synchronous stall.
- `RETURNING` refuses a subquery that joins the returned document's items by its id.

From reading:

- A restore to a point before `amendments: true` compares no ledger. `recover` may put a history out of order.
- With `--until`, all metadata is that of the previous increment, including version floors and reservations.
- A restored table is compared with the last 1,000 amendments only.
- A live `create` whose unlisted total equals its items' sum starts from zero, so an equal opening balance would be lost.
- Two tables behind one URL, with other users and search paths, are taken for one.
- A background verification that always fails is logged only at the debug level.
- A mediator that has not switched its definition yet translates a write with the old casts.
- `renew-certificates` replaces the client's certificate before the machines are known to trust the new authority. A repeated `cluster join` resets the roles.
