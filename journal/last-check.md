# The last check of format 3

Five model testers, none of whom had written the code, worked beside the authors of the fixes, and retried each fix as it landed. [Earlier checks](independent-check.md) used the same method. The machine was overloaded, so no time here measures speed.

## Independent check of live sources

A model that did not write the code tested commits b0cfd10d to 3a964cb1 against MySQL 9.6 and 8.0.33, MariaDB 10.11, MongoDB and PostgreSQL 15.

### Recorded runs
Each run had two live sources with two replicas each, a managed source, a view and two mediators. Four owners stored a checksum and a chained token in each transaction. Three officers amended across the sources, and two analysts read with and without views, cursors and `freshness: current`. The checker looked for torn or aborted transactions, torn or lost amendments, lost updates, answers older than their `fresh_as_of`, leftover prepared transactions, and a final mirror that differs from its database. It allowed a deposed primary the manual's 2 s. It noticed four kinds of injected violation in every run.

**19 runs had no violation**: 290,083 owners' transactions, 57,615 amendments, 38,368 answers and 521 faults. Three of the runs were on 3a964cb1. One further run was discarded, because the tester rebuilt its checkout while it ran.
- Nodes: 101 kills, 80 pauses, 15 disk losses.
- Databases: 43 restores, 43 failovers, 41 kills, 30 pauses, 63 cuts and resets by a proxy, 37 locks or step-downs, 33 DDL statements, log purges or dropped slots, 21 transactions of 30,000 rows, 14 semi-synchronous stalls.
- The slowest recovery after a fault took 35 s, on an overloaded machine.

### Finds
All came from reading the code or from directed cases, except the 502, which a recorded run showed.

| Severity | Find | Retry of the fix |
|---|---|---|
| loss | A dump or a data-only restore under a running cluster removed an amendment silently (MariaDB, PostgreSQL) | holds |
| loss | `source reconcile --discard` also discarded amendments beyond the 1,000 that it listed | holds |
| loss | A move cleared an unmapped `ON DELETE SET NULL` column of a mapped table (MariaDB) | holds |
| wrong | 1.14 in a `DOUBLE(10,2)` was invalid or unequal to 1.14; amendments rounded JSON numbers and trimmed text | holds |
| wrong | `ANALYZE UPDATE` and two other statement-format writes were taken for harmless | holds |
| wrong | Two kinds of failed statement left the mirror different, in row format | the verification repaired both within 20 s |
| wrong | A cascade from a system-versioned parent was missed | holds: refused |
| wrong | MongoDB keys that are not UTF-8 merged two rows | holds, except in JSON property names |
| error | `cluster up` hung on refused options; an `_id` of MaxKey stopped every load | holds |
| error | An idle timeout or a custom `SIGNAL` gave 502 | `SIGNAL` holds; the timeout did not recur, and was not forced |

### Remaining
- A restore under running nodes shows torn amendments until the ledger is compared, 13 s in one run. The manual says to stop the nodes.
- A change that MySQL's log lacks is answered wrongly, also with `freshness: current`, until the verification reaches it. The manual says so.
- At 5c6e6b42, a MongoDB JSON property name that is not UTF-8 was answered with 200.
- Seen, and not passed to a fixer: MySQL's page did not say that a NUL in a text makes its row invalid. MySQL dates of year 0 can be read, but not written. A table comment with ` WITH SYSTEM VERSIONING` gets its table refused.

### Also held
About 90 statement cases on four server configurations, 545 column values, 45 amendment cases, 20 key types in loads, 200 BSON values and 26 MongoDB commands, apart from the finds. So did manual `XA COMMIT` and `XA ROLLBACK` under load, `restore --all` and `recover`, TLS and the printed grants, 16,600 transactions on joins by a surrogate key, and 18 unlogged writes for the verification.

### Not tried
MySQL 8.4, MariaDB other than 10.11, partial JSON updates, encrypted logs, group replication, `lower_case_table_names`, MongoDB authentication and forced reconfiguration, row policies, `allow_partial`, real power loss, and large sources.

## Independent check of repair, growth, backups and upgrades

**Commits:** b0cfd10d to 3a964cb1. The last run (7 operations, then a restore from S3) was on 3a964cb1.

**Method.** Up to six hosts in three sites, each a network namespace, with TLS and MinIO. Eight clients recorded amendments, transactions, imports, cursors and queries of new and old snapshots. A separate checker compares each answer with a model at its snapshot, and checks real-time order. It noticed an injected missing row and an unrecorded commit.

**Counts.** 40 operations, 46,219 amendments, 33,915 queries and 744 imports, under 43 kills, 12 pauses, 13 partitions, and 8 old and 7 empty disks of whole hosts. The record has no violation. Once, two workloads overlapped by mistake and gave 45 mismatches; a model rebuilt from the request bodies gave none. Some faults fell just after a short operation had ended. Until 590c2331, the runs killed forgotten nodes themselves.

| Item | Faults tried |
|---|---|
| 1 Join, add, move, retire, drain, repair | Killed or emptied learner; killed, paused or partitioned controller; killed, paused or partitioned host; old and empty disk. Seven unsafe requests were refused with reasons |
| 2 Log: move, 3 to 5, 5 to 3 | Moves: killed learner or controller, pause, partition, old and empty disk. With five: one dead and one restarted. All log disks lost: only 503s, and no replica deleted. Resizing itself was not interrupted |
| 3 Sites | One each killed, partitioned and paused until replaced, with a controller or learner fault during the repair. No query failed except at the lost site's mediator |
| 4 Backups (S3, encrypted, continuous, `--until`) | Killed, paused, partitioned or emptied host; paused and killed MinIO; paused log members; killed backup and restore commands. A wrong key and five damaged or missing files were refused. Restored points across a split, rollover, move and added field were equal |
| 5 Upgrade, certificates | Upgrade, once between two builds: killed and paused controller, killed host, partition, empty disk. Renewal: paused agent, killed host. The authority was replaced under load |
| 6 Split, rollover, rebalance, `apply` | Split: all faults of item 1, and a killed command. Rollover: learner, controller, old disk. Rebalancing after a join: kill, pause, empty disk. `apply`: killed command, pause, partition. Live mirrors: split with a lost slot and an emptied half |
| 7 Tools | Leader in status, listing and cancelling on two mediators, a trace, and 14 rules and 12 panel queries in Prometheus, with two paused nodes |

| Find | Outcome |
|---|---|
| Wrong: after a split and a rollover, an old disk served a dropped document | Fixed, retried |
| Loss: `--continuous` backed up an emptied cluster, which `restore --all` then chose | Fixed, retried |
| Outage: one import a second failed every full backup | Fixed, retried. An import into replicated shards still costs a full backup |
| Outage: no restore once a log member was on a joined machine that lost its disk | Fixed, retried |
| Outage: with five members, a move made other machines' files invalid | Fixed, retried |
| Outage: an old or empty disk started a forgotten node, whose port blocked later learners | Fixed, retried |
| Outage: after a restore, the client directory kept a discarded log member | Fixed, retried |
| Outage: nodes of a source that `apply` removed keep running elsewhere, and block learners | **Open** |
| Five members could not become three after moves; a refused live URL showed only `loading` | Fixed, retried |
| An import got 500 at a stopping node; no alert for a dead log member | Fixed, not retried |

Also retried, and holding: increments across definition changes, imports across splits, `--keep-newer` ids, `recover` after an added source, and `apply --config` with an added node.

**Not tried:** latency and copy-rate targets, Grafana itself, Amazon S3, systemd, full disks, power loss, clock jumps, splits with text ids or generated imports, a backup that a split interrupts, `recover` on many machines, and the fix of `unrecorded-members-begin-new-log`.

## Independent test of legacy databases, rebaselines, restores, read proofs and policies
A model tester that wrote none of the code ran this, from b0cfd10d to 3a964cb1, on PostgreSQL 15 and 4 cores of an overloaded machine.

**Method.** Three databases: `motor` (surrogate keys, mixed-case names, `money`, `real`, `json`, arrays, a domain over an enum, an incremental total), `home` (header partitioned by date, generated column) and `ledger` (defaults, triggers, `ON DELETE SET NULL`), each with lookup and audit tables and its own zone. They hold 1,000,000 documents, 1,250,000 lines and 1,000,000 payments. The oracle is a copy in plain tables, and it noticed one injected wrong value. Each amendment was compared with a model and, on small databases, its preview with a dump of every table before and after.

| Mode | Build | All rows | Random queries | Amendments | Restore |
|---|---|---|---|---|---|
| read-only | d1362875 | equal | 25 of 25 equal | none | none |
| live (`home` managed) | d1362875 | equal | 25 of 25 equal | 80 sent, no violation | no table changed |
| managed | 5c6e6b42 | equal | 25 of 25 equal | 80 sent, no violation | into empty tables; mapped values equal |

All three were repeated on 3a964cb1 with 20,000 documents and 60 queries each, with the same result. A search by an indexed header field took 0.9 to 1.3 times as long as on plain tables (medians, alternating). One by an item field took up to 6.3 times, and 1.0 to 1.3 after the fix, which was measured on smaller schemas.

**Limits that remain.** A live `join` needs `ALTER TABLE ... REPLICA IDENTITY FULL`. A header partitioned by date cannot be live, a managed source cannot have a `join`, and a live one on PostgreSQL 15 no generated column. A larger scale in a live or managed source needs the field to be dropped and added. An unmapped surrogate key blocks every move. A restore normalizes `json` text and the trailing zeros of an unconstrained `numeric`.

**What else held.** 2,300 owner transactions on surrogate keys (8,900 answers, each a state of the database); 16 kinds of `ALTER`, and 12 edits of the definition; 6 runs of `recover`, 3 after a kill under load, with every partial amendment named and no resend or trigger repeated; a restored copy beside its running original (4,499 acknowledged amendments, none lost); the expiry of ledger rows; copies of a managed replica; 12 restores into unsuitable tables or dumps, none silently incomplete; 1,440 scans of a changing HTTP list under 12 pagings; 15 forms of Link header; 118 answered queries of a busy MongoDB; standbys, a foreign collation, caches and the owner's settings.
A mock that changes to `rel='next'` or `anchor="#"` only after its first page gives a short answer, and a cache with no sign but `Last-Modified` a stale one. Neither was filed.

| Find | Severity | Retry of the fix |
|---|---|---|
| Previews omitted other documents' unmapped columns, rules, `TRUNCATE`, `DROP TABLE`, large objects and defaults that delete | loss | holds |
| A computed JSON `null` blocked amendments and the restore | loss | holds |
| A live trigger truncated mapped items, or detached them by a new surrogate key | loss | holds |
| A move doubled an incremental total | wrong | holds if the field is in `computed_fields`. **Open** for a live source that does not list it, where `config check` does not warn |
| An owner's move between two live sources of one table gives 404 or 502 for a moment | wrong | **open**, as a known issue |
| A rebaseline's requests turned JSON's `null` into NULL | wrong | holds |
| The years 1 BC and 10000 were malformed | wrong | holds |
| A transaction disclosed a hidden, invalid id | leak | holds |
| A move disclosed whether a hidden value fits the destination | leak | holds |
| `INTEGER[]` to `BIGINT[]` stopped an embedded or live source permanently | outage | holds |
| An amendment to the year 9999 made its own live row invalid | outage | holds |
| `config check` approved 8 schemas that refuse ordinary amendments | error | holds: 4 fail, 4 warn |
| `source inspect` missed skipped local times, and oversized JSON or text | error | holds for times; the rest is documented |
| Item searches were slow under `integer` ids or a partitioned header | error | holds |
| `dblink` was reachable through an operator | error | holds (retried in managed mode) |

**Not tried.** The console, MySQL, MongoDB's `prepareUnique`, the new types over HTTP sources, backups and checksums of earlier releases, JWT roles, timing leaks, and the demo and benchmark.

## Manual and release check (product at 3f5383c1, docs at 5c6e6b42)
- Fresh clone, 2 cores: the demo and the README's four commands work; bench compared 433 answers, 0 different. The archive's demo works outside the checkout.
- Input variants: 32 YAML, 74 CSV, 48 JSON Lines. No crash and no silent misread. An extra CSV column is refused by name.
- c32f41a6: its tutorial works unchanged. No command, option or OpenAPI element is gone. Its data opens, on one machine and in a plan of three loopback hosts, where agents, a move and a change of authority then work.
- The changelog lacked steps for earlier plans, custom stores and bulk_slots, and listed c32f41a6's as unreleased.
- Since fixed: three misleading messages (PREPARE, a bare NaN in JSON Lines, the demo's plurals).
- Not tried: `./docfed test` as a whole, 8 GiB of memory, data of the two older releases, a restore of an old backup, a custom store, systemd.

## The check of the promises, from b0cfd10d to 82e47ff6

A model tester who had written none of the code made nine recorded runs of 150 to 840 s, on 15 or more processes and one or two PostgreSQL servers. Clients were analysts (HTTP and psycopg, with paging and three policies), officers (amendments, transactions and SQL writes), an importer, owners of up to two live databases, and readers of the feed and of alerts. The checker replays the clients' own writes in a Python model. docfed's commit numbers only propose the order, which is checked against real time. It noticed all 7 injected violations.

The runs had 68,996 answers, 33,247 committed writes (10,972 of several documents), 818 imports and 40,603 owners' transactions, beside 31 applies, 28 scale commands and 147 faults. Nodes were killed, paused and emptied, also whole shards, whole mirrors and the whole cluster. Databases were killed and paused, the managed one was emptied, and slots were dropped. One source was down for 11 minutes.

| Promise | How checked | Result |
|---|---|---|
| Every later query sees an acknowledged write | Each snapshot against real time | Held |
| An id commits once, and a refusal has no effect | Resends, and a final poll of each id | Held, except find 1 |
| Each dossier is one version, and all pages show one snapshot | Each row against the model; 19,016 answers had several pages | Contents held. `_version` broke: finds 2 and 10 |
| No dossier is missing or duplicated, also beside imports | Ids and order of each answer; the final state and the databases' tables | Held |
| A partial answer names its sources, and has only true rows | 2,926 answers. Omitted rows were not checked | Held |
| A statement applies wholly, under snapshot isolation | Its ids against the model's matches at one snapshot; `RETURNING` | Held |
| Owners' transactions appear whole, in order and as fresh as stated | A counter row in each; 43,762 claims of freshness | Held |
| The feed has no gap | 701,081 entries against the model; copies across 19 unusual events; bulk commits | Held in the runs. Finds 3, 4 and 7 |
| No alert is missed or false | 433,299 alerts of 859 searches; 166 further searches against queries at each commit | Held in the runs, also after the 11 minutes. `resynchronize` replaced 6,601 around reloaded mirrors. Finds 4 and 5 |
| As-of reads and histories are exact | 8,248 reads, and 576 histories | Held, except find 5 |
| Policies apply to queries, writes, the feed, alerts and exports | The model's filters, and probes | Held, except find 6 |
| The cluster recovers by itself | `cluster status` after each fault | Held. No node exited by itself |
| Constraints across documents stop no shard | 850 concurrent transactions on five kinds of constraint; an `UPDATE` of 9,981 documents | Held |
| psycopg and JDBC work, or get a clear refusal | About 100 statements, batches and time zones | Held, except finds 1 and 8 |
| The console has alerts, as-of reads, text search, collisions and the nodes' states | Chromium, under a policy | Held, except find 9 |
| A Parquet or Arrow file has the whole answer, or the export fails | 25 statements with all types, in pyarrow, pandas, DuckDB and polars; a killed or paused source; a killed mediator | Held |

| | Find | Outcome |
|---|---|---|
| 1 | A failed `RETURNING` had a retryable SQLSTATE after the commit, so retries repeated the write | Fixed, retried |
| 2 | With a live source, an earlier snapshot showed a later `_version` | Fixed, retried |
| 3 | The feed's `create` omitted items that preceded their header | Fixed, retried |
| 4 | An added managed source's rows reached neither the feed nor the alerts | Fixed, retried |
| 5 | While a mirror was loaded again, as-of reads lacked its items, and false alerts arrived | Fixed, retried |
| 6 | Another user's repeated statement disclosed the count of hidden documents | Fixed, retried |
| 7 | The feed answered 500 during a change of the definition | Fixed, retried |
| 8 | The fix of written times refused text and NULL; JSON's `null` could not be set | Fixed, retried. An array of `timestamptz` is refused with its cause |
| 9 | The console showed no history of a dropped document | Fixed, retried |
| 10 | A new load of a mirror does not raise the `_version` of a document that was amended during it, so `expected_version` misses an owner's change | **Open** |

### The final run, at 82e47ff6

It had 5,579 answers, 2,468 writes, 87 imports, 4,608 owners' transactions, 26,113 alerts, 19 faults and 4 changes of the definition. **It did not pass.** The checker flagged 374 answers after a mirror's new load, and nothing else. Its rule assumed that the version floor directly precedes the reset. With the manual's rule, that `_version` rises, 103 remained. The first of those is find 10, which a script then reproduced. The others were not read one by one, and the checker compares no further row of a flagged answer. No document was seen with two contents under one `_version`.

### Tests

No test asserts less than at b0cfd10d. Of 2,142 test methods, one name is gone: that test was renamed and now covers an import too. The known issue's script `unrecorded-members-begin-new-log.py` was deleted with its fix, which `LogMemberEditTest` covers. `bugs.md` accounts for the earlier bugs' scripts.

### Seen, but within the manual

- A reader with a row filter that is over 10 minutes behind in a live federation got no page of 1,000 documents within 25 s, on overloaded cores with documents that had hundreds of commits or more. Pages of 1 or 7 took about a second or less.
- After a failed batch, pgJDBC marks the statements that had committed as failed too. Only the message counts them.

### Not tried

Network partitions, power loss, full disks, several machines, TLS, OpenID Connect, the system catalog, the console's downloads, and all speed targets.

## The scripts of earlier bug reports at b0cfd10d

235 of 247 hold. None of the other 12 shows an undocumented bug, and none failed because of the machine's load. Each rerun and adapted copy ran once, at the same commit, in a network namespace.

### The environment lacked a program (3)

| Script | Needs | Rerun |
|---|---|---|
| `assumptions/tzdata-update-stops-managed-source` | `NEW_POSTGRES_BIN` | Holds with conda-forge's PostgreSQL 18. |
| `open/04-full-restore-lacks-items` | `DOCFED_OLD` | Holds with a build of 77807e3b: the restore is refused and names the id. |
| `open/10-single-replica-upgrade-skips-comparison` | `DOCFED_OLD` | Exits with 0, but only because its added node is not in the definition. With `cluster apply` added, the change is refused because the restored database lacks the item of order 99. |

### Outdated by a documented change (8)

| Change | Script | With today's procedure |
|---|---|---|
| A restart no longer applies an edited file; `cluster apply` does (CHANGELOG.md, upgrade steps). The script's added node says so in `cluster status`, and is no part of the federation. | `known/added-source-counts-as-empty`, `known/added-source-detached-after-id-collision`, `open/added-source-id-collision` | One script replaces the three, and holds. The apply refuses a shared id. Beside colliding creates, neither of two mediators lacks the added rows once one has shown them. |
| The same: `cluster up --replicas 2` keeps no replica that cannot become ready. | `postgres/empty-replica-never-copies` | Holds with `cluster apply`: the replica has 2 of 2 rows. |
| `docfed source rebaseline` replaces the file `force-adoption` (CHANGELOG.md, upgrade steps). | `postgres/force-adoption-after-import` | Holds with `rebaseline`: 3 of 3 rows. |
| The same. | `operator/restore-precedes-forced-adoption` | Holds with `rebaseline`: the earlier backup is refused. |
| A policy cannot hide a field that a source's view tests (docs/security.md, "Policies that are refused"). | `access/hidden-partition-field` | Not adapted: the refusal is the fix, and `open/13b-hidden-partition-is-observable` checks it. |
| `allow_partial` has no effect on a filter over a limited table (docs/sql.md, "Partial answers"). One of the script's four statements now gets 503 for its first page. | `sql/partial-pages-duplicate-rows` | Fails in the same way alone. Holds once it accepts that refusal. |

### A documented limit (1)

`open/15b-row-filter-side-channels` still shows that a user with a row filter can learn of a taken id, a taken unique value, the number of commits and an invalid hidden row. docs/security.md lists all four under "What a policy does not hide".

### Scripts that hold without reaching their trigger (3)

`leads/two-ranges-lose-document`, `operator/shard-count-edit-loses-rows` and `operator/up-forgets-added-range` edit `cluster.yaml` and restart nodes, which no longer changes the cluster. They exit with 0, and were not adapted. They were found by searching the logs for the message about a node outside the definition, and by reading the summaries that mention a refusal, so there may be more.

## The tests on two cores

`./docfed test` ran commit b0cfd10d on two cores, without a limit on memory. After 135 minutes it had passed the modules before the system tests and 70 of about 130 system test classes, without a failure, and was stopped.
