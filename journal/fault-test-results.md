# Results of the fault tests

These are the runs of [the independent check](independent-check.md) up to commit bf079f45. [The fifth check](independent-check.md#the-fifth-check) has the later ones. "Release 0.1.0" is commit 376e76e, and "this release" is the code after it.

## What the history checker reports

| guarantee | the history checker reports a breach as |
|---|---|
| An amendment is acknowledged only once every source that it touches holds it durably and its commit is logged. | `COMMIT_WITHOUT_SOURCE`, `LOST_WRITE` |
| Every query that starts after the acknowledgement sees it, on every mediator. No query sees less than one that ended before it. | `STALE_READ` |
| Amendments apply in one order that agrees with real time and with `expected_version`, and none is lost. | `INVALID_COMMIT` |
| An amendment id commits at most once. A refused attempt never takes effect, in whole or in part. | `REPEATED_COMMIT`, `ABORTED_WRITE_COMMITTED`, `UNCOMMITTED_READ` |
| Each document is exactly one committed version. | `TORN_READ` |
| All rows and pages of a query show one snapshot, the one that the response names. | `WRONG_SNAPSHOT` |
| A complete answer has every matching row once, in order, and no other. | `OMISSION`, `DUPLICATE`, `WRONG_ROW` |
| An answer is partial only on request, and names its unreachable sources. It has only rows that match, and all that the other sources establish. | `UNMARKED_PARTIAL`, `OMISSION`, `WRONG_ROW` |
| A document's history lists exactly its committed amendments, in order. | `WRONG_HISTORY` |
| A refusal is justified, and only a component that is down is reported as unavailable ([how](refusal-checks.md)). | `UNJUSTIFIED_REFUSAL`, `FALSE_OUTAGE` |
| When the faults end, the cluster serves again with no manual step, except as listed. Until then it gives only the documented errors. | `NO_RECOVERY`, `UNEXPECTED_ERROR` |

## The workload

`docfed verify` runs 48 clients against any cluster with the customs schema, while you inject faults.
It creates 120 dossiers of its own and leaves them there, so use a test cluster.

```sh
docfed verify --url http://api1:7400,http://api2:7400 --token-file admin.token --duration 600
docfed verify --history history.jsonl.gz      # checks a record again
```

A quarter of the requests are amendments: changes to several sources, port moves, inserts, creates, drops,
version conditions, repeats and status polls. The others are nine kinds of query, with cursors that
change mediator, old snapshots, `allow_partial` and `"use_views": false`. `--jdbc-url` adds the PostgreSQL protocol. One
dossier is large enough to be amended and read in chunks. At the end, it reads every dossier on every
mediator, the outcome of every amendment, and every dossier's history.
For mediators with a private certificate authority, pass its PEM file as `--ca-file`.

The checker replays the committed amendments on its own model and compares **every** answer with it.
It uses no engine code, and only the client's clock. `HistoryCheckerTest` plants anomalies in a
correct history and expects each to be named.

## The fault test

`FaultTest` runs that workload on 18 processes: 3 commit-log nodes, 2 mediators with materialized views, and
6 sources with 1 to 3 replicas, one of them in 2 shards. Each process has its own network namespace.
It needs Linux and `ip`, and is skipped without root or unprivileged user namespaces.

```sh
./docfed test -pl docfed-system-tests -am -Dtest=FaultTest -Dfaults.count=60 -Dfaults.rate=500 -Dfaults.seed=5106
```

Every kind of fault hits every role, and 40% of the rounds have two faults at once:

- SIGKILL of one node, of a node that is recovering, of all nodes of a source or role, and of all nodes;
- SIGTERM, and SIGSTOP for up to 6 s;
- two-way partitions, and one-way ones of packets or of calls;
- an old disk, and an empty one;
- SIGKILL at each of ten steps of an amendment, where a debugger's breakpoint stops the process.

With `-Dfaults.stores=mixed`, as root, two sources are on PostgreSQL and two on MongoDB. The servers
are also crashed, paused and restored from older copies. `-Dfaults.views=none` removes the views.
A second run keeps the views on three view nodes, which are also damaged, and cut off from the commit log so that they lag.

| stores | views | seeds | operations | answered or committed | answered from views | faults | violations |
|---|---|---|--:|--:|--:|--:|--:|
| embedded | on view nodes | 5101, 5106, 5108 | 224,375 | 172,986 | 72,352 | 137 | 0 |
| embedded | in the mediators | 5105 | 58,535 | 45,206 | 19,103 | 40 | 0 |
| embedded | none | 5103 | 43,544 | 30,258 | 0 | 30 | 0 |
| mixed | on view nodes | 5104 | 22,502 | 8,811 | 2,325 | 31 | 0 |
| mixed | in the mediators | 5102, 5107 | 66,094 | 37,111 | 13,746 | 81 | 0 |

These ran on one shared virtual machine with 32 cores and a load average of 10 to over 600, on five builds of this release. Seeds 5101 to 5103 sent no `insert` and no `"use_views": false`.
The other operations failed while a fault was in force, most of them at a stopped mediator, or were status polls, or amendments that did not fit the dossier's state.

### On several machines

These runs are of **release 0.1.0**, and have not been repeated. Power loss, clock jumps and TLS were tested only here.

| run | operations | answered or committed | faults | violations |
|---|--:|--:|--:|--:|
| `docfed verify` on five machines, before and after a `restore --all` | 182,754 | 125,409 | 22 | 0 |
| The same with PostgreSQL and MongoDB, on six machines | 75,739 | 44,144 | 26 | 0 |

The machines were virtual, with 2 to 4 cores and TLS between nodes and to clients. Both federations shared them, and so their faults.
MongoDB had three members, and PostgreSQL its own machine. The 26 faults were:

- 14 power losses that dropped unsynced writes. Two hit all machines, and three also emptied the directories of a log node and of replicas;
- 7 partitions and 2 pauses;
- a period of lost, duplicated and reordered packets, a slow disk, and a clock jump of 2 days and back.

## Other checks

The probes in `experiments/fault-probes` ran four times on the shared machine, with 60,000 dossiers and 2 replicas of each source:
twice with view nodes, and twice with the views in the mediators. Nodes were killed, paused, emptied or damaged 52 times.

| promise | result |
|---|---|
| An id is created once | None of 7,864 races of two creates at different ports, or of 127 races with an import, committed both. All 3,918 creates of a taken id were refused |
| An `insert` never overwrites | Each of 1,886 races committed exactly one item |
| A large amendment is atomic | 11,051 reads, whole and compressed or through a view's sum, showed the version at their snapshot, across 2,428 amendments to dossiers of 8,000 rows |
| A view changes no row | 8,831 searches and aggregates, half of them under a row filter, equalled the answer with `"use_views": false` |
| Every answer and refusal has an audit record | All 170,992 of three runs had one. The fourth run deleted a mediator's audit log |
| A revoked token stops working within 3 s | 11,003 later uses got 401, and none was accepted |
| Account changes are atomic across mediators | None of 1,293 pairs of concurrent policy updates lost one |
| A row filter hides exactly the other documents | 5,490 answers by HTTP and 5,487 by the PostgreSQL protocol matched the administrator's rows, filtered |
| A `REPEATABLE READ` transaction reads one snapshot | All 5,248 did |

These ran on the same machine:

| promise | result |
|---|---|
| No row is missing under load | `docfed bench` sent both mixes to 600,000 or 2 million dossiers, in three runs with 40 faults. None of 54,999 answers was wrong. 3,000 were compared with the reference and 3,600 with the sources, and 1,630 further probes held their known matches |
| A view answers while a source is down | All 20 searches that views hold were answered, with a port, the tariff, the lab or the treasury down |
| A document that enters a view during an outage is not omitted | Of 41 searches for it, across a restart of all view nodes, 22 got 503 and 19 returned it |
| Nothing needs a view | An amendment and 55 searches succeeded while all view nodes were down, empty, or killed during their build |
| A read-only source is never copied, and is read in one transaction | 5,107 searches beside the owner's updates and 9 faults showed no old or torn row, and named the source |

The remaining results are of **release 0.1.0**. Under the 26 faults on several machines:

| promise | result |
|---|---|
| An audit record survives a power loss | All 165,715 answers and refusals had one, across 10 power losses of mediators |
| An import is all or nothing | Of 157 imports into embedded stores, the 75 acknowledged ones were complete, and no read showed a part of any |

On one machine with 8 cores, where operations are those of `docfed verify`:

| promise | result |
|---|---|
| An added source appears on all mediators at once | During 3 attachments of a PostgreSQL port, none of 15,715 answers lacked rows that an earlier one had. Earlier cursors and snapshots showed no new row |
| A database failover loses no amendment | No violation in 30,102 operations, with 8 kills or pauses of MongoDB's primary and 4 promotions of a lagging PostgreSQL standby |
| A backup under load restores a lost shard | No violation in 30,020 operations, with 3 restores |
| `restore --all` returns the backup's data, and reuses no commit number | 6 restores, on embedded and on mixed stores, gave the same documents and versions. All 1,800 uses of a lost snapshot, cursor or version were refused, as were earlier tokens and a source's directory from the lost history. The restored clusters had no violation in 92,587 operations, with 23 faults |
| A development build's data opens whole | Its directories after SIGKILL, and its backups, gave the same 60,114 documents and versions, on embedded and on mixed stores |
| An imported file survives the loss of one of two replicas | An import was refused while one was down. An acknowledged one was whole after a replica lost its directory |
| A full disk gives no wrong or unaudited answer | No violation in 35,078 operations, with 4 full disks |
| Moving the audit file loses no record | All 15,827 responses had one, across 54 moves |
| Another client's write is never read | PostgreSQL refused all 8 by a role with write privileges. After 3 deletes in MongoDB under 8 readers, each answer was whole or an error |

Many small imports in a row slow PostgreSQL and MongoDB sources until their reads time out. Combine them into few large ones.

## Failover under load

This section and the next were measured on **release 0.1.0**.

`docfed bench --rate 1500`, with its amendments and large fetches, on 3 million dossiers with 2 replicas and 2 mediators.
The 71 nodes and the driver shared 16 cores of one virtual machine, whose other cores were not idle. Without a fault, p99 was 20 ms. No answer was wrong.
Each event happened once. Scaling has faults on many machines.

| event | failed requests | searches' p99 of each second |
|---|---|---|
| SIGKILL and restart of a tariff, treasury or port replica, or of a log follower | 0 | at most 71 ms, except for three seconds of 119 to 256 ms |
| SIGKILL of the log's leader | 0 | 1,040 ms, 901 ms, 90 ms, then normal |
| SIGKILL and restart of a mediator | 214 searches and 15 amendments lost their connection | 71 ms in the next second, then normal |
| `docfed cluster restart` of all 71 nodes, in 309 s. The load ended during the first mediator's restart | 0 of 390,697 searches, 38,977 amendments and 260 large fetches | at most 483 ms |

Eight readers of 500,000-item dossiers (`--huge-readers 4 --slow-readers 4`) failed no search, but raised their p99 in pairs of 10 s runs:

| cluster | p99 without them | p99 with them | factor |
|---|---|---|---|
| the one above | 20, 19 and 21 ms | 60, 55 and 90 ms | 3.0, 2.8 and 4.2 |
| a second one of the same size | 11, 10 and 11 ms | 28, 22 and 20 ms | 2.5, 2.1 and 1.8 |

## Overload

One mediator and 36 other nodes on 5 cores, with 1 million dossiers, 150 amendments/s and one large fetch a second.
The driver had 11 other cores. Each row is a burst of 20 s from 2,000 searches/s (`--burst-factor`).
The peak is what the cluster answered just before, with 4,200 searches/s offered for 10 s.

| the machine's other cores | offered | answered | peak | share of the peak | p99 of answers | p99 of 429s | amendments: failed, p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| mostly idle | 20,000/s | 3,040/s | 3,160/s | 96% | 395 ms | 578 ms | 0, 185 ms |
| mostly idle | 30,000/s | 2,470/s | 2,430/s | 102% | 618 ms | 573 ms | 0, 350 ms |
| busy | 20,000/s | 2,460/s | 2,820/s | 87% | 455 ms | 549 ms | 0, 264 ms |
| busy | 30,000/s | 2,010/s | 2,470/s | 81% | 676 ms | 631 ms | 0, 330 ms |

Refusals ended within 1 s after each burst. The rates are noisy: single seconds of the bursts ranged from 1,200/s to 3,800/s.
Each burst refused 17 or 18 large fetches, of about 20.

## Other tests

All are in `docfed-system-tests`. The commit log has its own tests and a simulation.

| test | shows |
|---|---|
| `DifferentialTest` | Random schemas, fragmentations, capabilities, shards, queries, cursors, amendments, imports, row filters and outages agree with an evaluator over whole documents, with and without materialized views. `-Ddifferential.firstSeed` and `-Ddifferential.seedCount` select more federations: seeds 5200 to 5211 and 5300 to 5307 show no difference. |
| `MixedDifferentialTest` | The same with sources on PostgreSQL, under an English collation, and on MongoDB. Seeds 5200 to 5205 and 5300 to 5303 show no difference. |
| `ViewCoverageDifferentialTest` | Random views that are complete, half built, lagging, damaged or dead change no row. 62 seeds pass. |
| `PushdownEdgeCaseTest` | Letter case, trailing spaces, NULL, negations, decimal rounding, 2^53+1, LIMIT under a join, tied rows and repeated cursors, with and without pushdown. |
| `ScaleFailuresTest` | Eight stalled readers of 500,000 items fit a 256 MiB heap. A filter that keeps 0.01% moves under 3 KB a match, in nine spellings. An amendment between subqueries tears nothing. A source that dies or pauses mid-query is named, and holds no threads. |
| `CancellationTest` | A timeout, a disconnect and a cancellation each reach a blocked source. |
| `ClusterCommandsTest` | Amendments survive SIGKILL of every process, and time zones change no result. |
| `RollingRestartTest` | At 100 requests/s, restarting every other node fails no request to a mediator. |
| `QueryContractTest`, `AmendmentContractTest` | The HTTP API behaves as documented. |

## An independent check of commit 1a337ae4

A model tester who wrote none of the code recorded clients' requests on one loaded machine, and compared them with a checker that is not `docfed verify`. The faults were kills, pauses, cut links, connection resets, old and empty disks, and database outages.

| stores | views | seconds | records | commits | faults |
|---|---|---|---|---|---|
| embedded | yes | 470 | 30,850 | 6,830 | 74 |
| embedded | no | 300 | 23,664 | 4,820 | 65 |
| mixed | yes | 300 | 28,335 | 1,805 | 77 |
| mixed | no | 470 | 39,522 | 1,347 | 87 |

No write was lost, and no answer was wrong. The checker reported ten commit numbers that belong to no document's history. Four were confirmed as fences, which change no document. The log with the other six was already deleted, and no acknowledgement named them. The mixed runs had one replica and no imports.

Two delays were not investigated: a PostgreSQL source stayed `recovering` for about 15 s after some lost connections, and the MongoDB source three times for about 30 s.

## An independent check of commit 1a182ce6

Another model tester repeated the check on one loaded machine, with faults of docfed's nodes only. The checker found no violation.

| stores | views | seconds | records | commits | faults |
|---|---|---|---|---|---|
| embedded | yes | 300 | 19,149 | 3,960 | 51 |
| mixed, one replica | no | 270 | 7,006 | 453 | 60 |
