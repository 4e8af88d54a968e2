# The independent check

## Problem

The promises are about what clients see while nodes fail. Tests by a component's author share that
author's assumptions, so the check had to use only the external interfaces, share no logic with the
engine, and be cheap enough to judge every one of a million answers. It was written from the specification of the HTTP API,
most of it before the engine existed.

## Checking a history

| option | verdict |
|---|---|
| Search for a linearization, as Knossos and Porcupine do | Not built. It is exponential in the number of open operations, and thousands of amendments have no response. Queries over many dossiers do not split by key. |
| Invariants inside an answer, such as header total = item sum | Not enough alone: a stale but consistent dossier, and an omitted one, both pass. |
| Replay the commits in the order that the engine reports, and check that order against real time | Chosen. |

Trusting the reported snapshot numbers is sound, because they are only a proposed witness. A wrong number
makes the content comparison or the real-time check fail. A `GET` and a PostgreSQL query state no
snapshot, so the checker tries each commit between the request's start and end.

A row is recorded as one hash for each fragment. That is enough to say which commit each fragment came
from, which separates a torn read from a stale one and from uncommitted data.

The final reads come before the final status polls. In the other order, a request that TCP delivers late
could commit after its poll and show up in a read as data with no commit.

## Injecting faults

**Partitions.** The kernel had no netem, no `tc` drop action and no dummy interfaces, and iptables was not
installed. A TCP proxy cannot tell which node opened a connection, and it acknowledges bytes that a real
partition would not. Each node therefore has a network namespace, and a policy route sends chosen packets
into a veth pair that nobody reads. Dropping packets in one direction stops TCP in both, so there is a second
kind of one-way partition that drops only packets to listening ports: A cannot call B, while B's calls
to A work. The whole run is the first process of a pid namespace, so no node can outlive it.

**Crash points.** Hooks in the engine would have been chosen by its authors, and would cover one role. A
JDI breakpoint stops any method of any node, and SIGKILL follows. The cost is that ten method names are
listed in a test; a renamed or unreached one fails the test instead of weakening it.

## Does it catch anything?

The first runs all passed, which is also what a broken checker does. Besides the planted histories of
`HistoryCheckerTest`, two defects were compiled into copies of the engine and run with 4 faults:

| defect | operations | violations |
|---|--:|---|
| A source reads its latest state instead of the snapshot | 3,121 | 35 wrong snapshot, 7 torn, 3 omissions, 2 wrong rows |
| A source answers without waiting for its last commit | 3,280 | 1 torn, 2 omissions |

The second shows how narrow the window is: 3 answers in 3,280. Sampling the answers would have missed it.

## What the differential test found

Each expression is generated as SQL text and a closure together, so the evaluator needs no parser. The values
are few and hostile (`a`, `a `, `A`, U+FFFD against an emoji, 2^53+1, 10000.005), so that equalities hit.

- A wrong guess: that turning cached views on would test them. Views are built only when they pay, and random
  queries share no filter. Now half of the queries share one equality, and the test waits until a view exists.
- A join whose filter had a pushed aggregate under an OR failed with an index out of bounds, in 2 of the first 3
  seeds with that shared filter. Its fix landed independently a minute later.
- After that fix, 208 seeds of 400 steps showed no difference.

## What the mixed federation found

Neither defect gave a wrong answer, and both are fixed.

- A MongoDB source's node, killed in a write, stayed `recovering` for 70 s after its restart. Its own open transaction
  kept the locks until the server's 60 s limit. The run passed; the gap in the fault schedule gave it away.
- Seed 7 of `MixedDifferentialTest` failed in 2 of 3 runs with `SOURCE_UNREACHABLE` and no fault. The node had more
  workers than pooled connections, and the driver reports a 2 s wait for the pool as it reports an outage.

## One failed run

Seed 201 on commit 292f903 failed with `NO_RECOVERY` after 43 faults and 95,043 operations, with no wrong answer:
a mediator had exited. It was under the test's SIGSTOP, resumed one second before the test's SIGCONT, and at once ran
its shutdown hook. A stopped process cannot resume itself, so both signals came from outside the test, on a machine
shared with other work. The sender was not found. The run is left out of the totals, and the failure message
now has the exit code, which tells the signal.

## What the load runs found

Killing a node costs almost nothing, but its return is expensive. A new JVM reports ready and gets its full
share at once: p99 rose to 4 s after some source restarts, and a restarted mediator refused 620 searches.
`RollingRestartTest`, at 100 requests/s, cannot see this. [The results](fault-test-results.md#failover-under-load) have the figures.

The first load run kept the benchmark's 75 MB/s of large fetches, and had a p99 of 1.3 s with no fault at all, on a
tunnelled network with one driver. The failover figures are therefore without those fetches.

## The second check

The first long runs (1,727,494 operations and 542 faults on embedded stores, 139,804 and 130 on mixed ones, 241,147 and 40 on
five machines, no violation) predate row views, the partition copy, block checksums, reservations and auditing before execution.
Rereading the manual against the checker showed these gaps:

| promise | gap | now |
|---|---|---|
| Cached views answer at the query's snapshot | 120 dossiers never get the partition copy, and nothing showed that any view was used | `-Dfaults.partitionCopy`; the report counts answers for which no port was contacted |
| A document's history is kept for good | never read | compared with the replayed commits at the end of each run |
| Killing a mediator leaves no answer unaudited | not under load | one probe: 16 clients, SIGKILL, all 5,071 answered query ids were in the file |
| Damage stops the node | not in a cluster | one probe: 1,400 bits flipped in a stopped tariff replica of 3 million dossiers, restarted under 1,000 searches/s. It exited and named the file; no miss, no wrong answer. Emptied, it was ready after 72 s |
| An import is all or nothing | not with killed processes | one probe: 80 imports of 1,000 dossiers, 60 SIGKILLs of a node or its whole group during them. All 5,942 concurrent answers had none or all, with every collection. The 65 acknowledged imports were complete, and the 9 refused ones absent |
| A revocation holds within 3 s | | one probe at 1,500 searches/s: both mediators refused the token within 0.1 s of the command's return |

### Defects

- **A warm-up that did nothing reported "done".** With 71 cold JVMs on 16 cores, its first probe took longer than the 3 s
  statement timeout, which counted as a log without a leader. No partition copy was built, and 1,500 searches/s lost 65% for 40 s.
  The probe now has 15 s, and a failed warm-up is reported.
- **The concurrency limit drifted up on saturated cores.** Noise made doublings look useful, up to 1,024 slots. With that many the lane's queue
  was empty, so nothing was refused and nothing lowered the limit. The backlog sat in front of admission: searches, amendments and even
  `/v1/metrics` took 5 to 7 s at 2,700 to 3,000 searches/s on 4 cores. After a burst of 20,000/s, 33 amendments had timed out and recovery took 7 s.
  The limit now halves while virtual threads wait for a processor, and stayed at 32 to 64.
  That version refused searches below capacity when sources were remote, so it now reacts only to a standing run queue.
  A low limit has a price: one run at 744 slots answered 4,172/s, with a p99 above 1 s, against 2,700 to 3,700/s since.
- **The driver** sent every other large fetch to a mediator that was down, 27 refused connections in a rolling restart. It now skips such a mediator, as searches do.

### Overload runs that were not used

| cluster | peak | burst | answered | why not |
|---|--:|--:|--:|---|
| 71 nodes started on 16 cores, then pinned to 4 | 2,490/s | 14,000/s | 1,815/s | thread pools sized for 16 cores; before the fix |
| 71 nodes started on 4 cores | 1,470/s | 12,000/s | 1,050/s | above 8 nodes a core, the launcher turns off the optimizing compiler; before the fix |
| 37 nodes on 5 cores, two runs | 2,790/s at 64 slots, 4,172/s at 744 | 16,500/s | 2,510/s | before the fix |
| the same, first version of the fix | 3,700/s | 16,500, 20,000 and 30,000/s | 3,270, 2,870 and 3,050/s (88%, 78%, 82%) | replaced by the second version |

The machine is a shared virtual one. On the same cores and build, throughput moved between 2,000/s and 4,200/s within one 18 s run.

A first rolling restart of all 71 nodes failed none of 600,586 searches and 59,834 amendments, but p99 was 0.1 to 1.3 s during its
first 30 s, and restarts took 5 s instead of 2. The cause was not found.

### Which commit each run checked

| commit | runs |
|---|---|
| 346e3c4 | the first two pairs with large readers; a first round of kills (162 searches lost with the mediator, 668 ms at the leader's death) and the first rolling restart |
| 2283fee | `FaultTest` seeds 401 to 406 (2,066,499 operations, 542 faults), 411 and 412; all differential seeds; the import probe |
| beb29a5, one constant in the choice of views | seed 422; the first run on five machines; the kills, the rolling restart and the third pair with large readers |
| a3d62a2, the concurrency limit | seed 424; the second run on five machines; overload |

The long runs started `FaultRun` and the differential tests' methods directly, several at once, instead of through Maven.
The third pair with large readers (13.88 to 27.78 ms) just misses the target of under 2 times; a build ran on other cores meanwhile.

## The third check

The second check's totals were 2,366,995 operations and 623 faults on embedded stores, 202,960 and 131 on mixed ones, and 257,672 and 47 on five machines, with no violation.
It had never separated a node from its database, cut a database's power, failed one over, filled a disk, or restored a backup under load.
Auditing, revocation and imports had each met only SIGKILL or no fault, and transactions none. `experiments/fault-probes` now records those four.
The scripts for failovers, backups, full disks and attachments ran on one machine, and are not in the repository.

An embedded and a mixed federation ran on the same machines at once, so that each fault tested both.

### Do the probes catch anything?

On df415b6, before sources were attached at one log position, the attachment probe found 582 short answers among 15,427.
Among them were cursors that began on a restarted mediator and ended on an old one after 80 of 500 rows, marked complete. After that change it found none.
The audit probe was not run under power loss on a build without the sync, so it has no such control.

### Defects

- **`docfed verify` reported a documented error as a violation.** With a full disk at a mediator, all 1,729 `AUDIT_LOG_UNAVAILABLE` refusals were `UNEXPECTED_ERROR`.
  The checker now permits it. `FaultTest` fills no disk, and still fails on it.
- **Seed 612, with mixed stores, failed on 7548de8** after 64 faults and 108,966 operations, with no wrong answer. MongoDB had been restored from an old copy,
  and its two sources took 166 and 176 s to replay about 1,000 commits each; the limit is 120 s. The cores were saturated: slow commands took about 150 ms for 2 ms of CPU.
  While an import is within the snapshot horizon, each applied change read the store twice to learn which import brought its document, and each such read waits for the change stream.
  Those reads had about half of the time in MongoDB's slow-command log. 7dae452 remembers the result for each document until the next import.
  **That did not fix the test.** The same seed on the same cores failed at the same fault, with replays of 213 and 218 s. By MongoDB's transaction numbers, the rate rose from 5 and 6 to 9 and 17 commits/s,
  but the run had also committed 14,657 amendments instead of 6,630. Each figure is one run on a shared machine. The writes now have most of the slow commands' time.
- **Seed 4213 of `MixedDifferentialTest` failed**, because its MongoDB server was terminated. Five queries, at which the test stops, got an unexpected `SOURCE_UNREACHABLE` from two MongoDB sources; none got wrong rows.
  The load average was above 100, so the first guess was the driver's 2 s heartbeat timeout. That was wrong: the server's log shows `SIGTERM` from pid 14740, 3.7 s after its start, and a clean shutdown 6 s before the test ended.
  The fixture only sends `SIGKILL`, and the log ends with that attempt's "No such process". The sender is unknown; another program bound the test's PostgreSQL port in the same second. The refusals were correct.
  The seed passes undisturbed, and a deliberate `SIGTERM` gives the same errors.

### Still slow

- A replaying node keeps its earlier reason, `unreachable`, until it has applied a whole page of the log: 150 s in that run.
- That lookup takes one read for each import within the horizon, and every import clears the remembered results. With back-to-back imports of 200 dossiers, the mixed federation on 7548de8
  committed 886 amendments in 480 s, and 1,176 reads timed out while 2,283 were answered. The embedded one beside it committed 17,435. The lookup is the suspected cause; the run was not profiled, nor repeated on 7dae452.

### Runs that ended in `NO_RECOVERY`

None had a wrong answer, and none is in the manual's totals of operations.

| run | cause |
|---|---|
| Six machines, mixed, seed 522, on ade4705 | A promoted asynchronous standby had missed an acknowledged import. The log holds no imported documents, so two shards stayed `recovering` and named the commit. The store's page documented this, and docs/guarantees.md now does. |
| Six machines, mixed, seed 632, on 7548de8: 17,900 operations | PostgreSQL refused to start after a power loss, because of its old lock file. Once it was started, the sources were ready within 11 s. Seed 633 repeats those kinds of power loss, and removes that file. |
| `FaultTest`, seed 1, on a development build | A mediator ran its shutdown hook in a round that, by the seed's schedule, had no fault on a mediator. As with seed 201, the signal's sender was not found. `docfed cluster` signals only a process whose arguments name its own directory. |

A wrong guess: the first mixed run with MongoDB on several machines had a p50 of 1.5 to 2 s before any fault, and the change stream was suspected.
The collections lacked the indexes that docs/mongodb.md asks for, and the run had imports. With indexes and without imports, p50 was 0.1 to 0.2 s.

### `RollingRestartTest`

a26aeb7 maps the label of cached answers to `read complete`, and replaces `containsExactlyInAnyOrder` with `containsOnly`. It is as strict as before:
both labels must still occur and no other may, and a failed or partial read gets its label before the test for a cached one.

### Which commit each run checked

| commit | runs |
|---|---|
| 7548de8 | `FaultTest` seeds 601 and 602; several machines, seeds 631 to 633; 109 differential seeds from 3000 and 30 mixed ones from 3200; attachments, failovers, backups and full disks |
| 25eafff with the change of 7dae452 | `FaultTest` seeds 603, 611 and 612; several machines, seed 634; 44 differential seeds from 4000 and 20 mixed ones from 4200; attachments and failovers |

Seed 604 was stopped after 19 faults, unchecked, to free its cores for seed 612. No run in the table has c999bcf or 9d0d391.

Not checked: HTTP sources under faults; a failed write in the commit log, whose nodes kept running through 8 s of a full disk; an attachment on several machines or during faults;
block checksums and shared ids, which have their own tests. The failover and overload figures are those of the second check.

### Batched replay

Seed 612's replay was one database transaction for each commit. A recovering node now applies consecutive small commits, up to 256 rows, in one store write.
A ready node still applies them singly, so that a query waits only for its own commit. The replay rate itself was not measured.

The change's author then ran, once each and on one machine: seed 612 with its parameters and cores unchanged (103,449 operations, 66 faults), mixed seed 613 (52,124 and 50), embedded seed 606 (403,914 and 70),
differential seeds 5000 to 5019, and mixed ones 4210 to 4215. All passed. The machine was less loaded than in the failing runs, which may have contributed.
The check on several machines was not repeated after this change or after 9d0d391.

## The fourth check

It checked f80e69c, and [the results](fault-test-results.md#on-several-machines) have only its figures. The third check's totals were 1,580,845 operations and 291 faults on embedded stores,
155,573 and 116 on mixed ones, and 476,964 and 58 on several machines. Trial runs on 123e1d8, e3cabd2 and fa55fe8 came first, so that defects could still be fixed.

### The promises

"History" is the checker of `docfed verify` and `FaultTest`, and "probe" is `experiments/fault-probes`. A "scenario" is a script around both on one machine, which is not in the repository.

| source | promise | checked by |
|---|---|---|
| README | An acknowledged amendment is durable at each source and in the log, and every later query sees it | history, with power loss |
| README | A dossier is one committed version | history |
| README | An answer is complete, or partial with its sources named; nothing is missing or duplicated | history, differential tests |
| README | An amendment is never half applied | history, at all ten crash points |
| README | Overload only delays or refuses | bursts of `docfed bench`, which checks every response |
| README | A huge dossier stalls no other query; a selective filter is pushed down | large readers under load; for pushdown, only `ScaleFailuresTest` |
| amendments | One order, `expected_version`, an id commits once, a status is final, the history is exact | history |
| HTTP API, PostgreSQL protocol | Pages, old snapshots and transactions read one snapshot, on any mediator; only documented errors | history, probe |
| architecture | Cached views answer at the query's snapshot | history, differential tests |
| SQL | Results do not depend on fragmentation or capabilities; unknown is neither NULL nor empty | differential tests |
| commit log, sources | An old or empty disk catches up first; a directory from another history is refused; recovery needs no operator | history, scenario |
| security | Answers and refusals are audited; revocation takes 3 s; account changes are atomic; row filters hold | probe, with power loss |
| import | All or nothing, on both of two replicas | probe, scenario |
| backup | A shard is restored without loss; a restored cluster has the backup's data, reuses no number and accepts no earlier token | probe, scenario |
| changelog | Earlier directories and backups open whole | scenario, from a build of adeeb27 |
| sources, deployment | An added source appears at one snapshot; a rolling restart fails no request | scenario, `docfed bench` |
| PostgreSQL, MongoDB | A crash, a failover or an old copy loses nothing; other clients' writes are refused or never read | history, scenario |

Not checked here, and left to their own tests: HTTP sources; an owner's concurrent writes to a read-only source, and shared ids; OpenID Connect; hidden fields; the cancellation of a revoked user's reads;
damaged disks; an owner's triggers and constraints; unmapped data; time zones; CSV input; the limits; the console and the shell. The speed figures of other pages, 3 billion dossiers and the mediator's heap under large readers were not measured.
Back-to-back imports into mixed stores ran for 75 s on one machine, and not on several, so the manual keeps the third check's warning.

### What the earlier method lacked

| gap | now |
|---|---|
| Only answers were looked up in the audit log | The probe also sends invalid tokens, statements and roles. It still has no control on a build without the sync |
| Nothing raced two account changes | The probe does. As a control, adeeb27 lost a policy update in 38 of 48 races |
| Every client was the administrator | Three users have row filters, while dossiers move across them |
| After a restore, the revocation probe's user was suspended, and it silently issued no token | Each run has a new user |
| A restored cluster answered one query | It runs the whole workload under faults. On several machines, all lost power between `restore --all` and the first start |

The restore scenario upgrades a killed cluster, restores the old build's backup, fills a node from that backup across the gap in commit numbers, restores a backup of the restored cluster, and restores the first backup again.
Only a trial run, on 123e1d8, lasted until the snapshot horizon had crossed the gap: 181,852 operations around that moment had no violation.

### Failures

- **Mixed seed 811 on 123e1d8: one `UNMARKED_PARTIAL` in 31,364 operations.** With port-02 cut off, port-03 returned a dossier's header and parties. The answer had `parties: null`, and named only port-02.
  By the code and the mediator's log, `BindJoin` ignored that reply as evidence of the dossier's location and asked port-03 again, whose PostgreSQL had just stopped. ba37c72 uses the reply. The seed passes on f80e69c, but the race is too rare for that to prove much; `BindJoinTest` forces it.
- **Seeds 901, 902, 903 and 912 aborted on f80e69c**, after 581,564 operations and 186 faults with no violation. 527d056 had removed the method that two crash points name, and the default short run reaches neither.
  0877d50 moves both to `ReplayBatch.applyTo`, and `AmendmentStepTest` checks all ten names. The four seeds then ran once more, with the same parameters and product jars, and passed. Only those runs are in the manual's totals.
- **Open: a read fails after a power loss has ended.** On f80e69c, a large read was cut off with `SOURCE_UNREACHABLE` while every node was ready. Nodes ping only during calls, so a connection that is idle throughout its peer's power loss looks open, and its next call gets the reset and is not retried.
  To reproduce it, read all dossiers, cut the power of a shard's only replica, restart it, and read again: the first read gets 503, the second is cut off on the bulk lane, and the third succeeds. With two replicas none fails. No answer was wrong, and the manual states it.
  A retry on a new connection, or a short TCP keepalive, should fix it.
- **Open: large readers miss the target of under 2 times the p99** in five of six pairs, at 1.8 to 4.2 times against 1.3 to 2.0 in the second check. The sync of the audit record is new since then.
  With the audit log off, the second cluster gave 1.1, 1.5 and 2.2 instead of 2.5, 2.1 and 1.8, which is too noisy to name it as the cause.
- **147 differential seeds did not start** on a machine whose ephemeral ports, 16384 to 32767, cover those of the tests. In a network namespace of their own, 125 seeds ran and passed: 7000 to 7049, 7060 to 7109, and mixed 7200 to 7224.
  Mixed seeds 4210 to 4229, with 4213, passed on another machine.
- Two trial runs of the restore scenario reported missing audit records. The script had not waited for its clients, and compared the previous round's answers with a restored mediator's new log.

In the load run, the three log nodes were killed in turn, and the one whose death stalled searches is taken to be the leader.

## The fifth check

It checked 2ba94772, the last commit that changed product code before this entry. Its author, a model, wrote none of the engine. Trial runs on 339d1680, 93d9106c, f7fb3e71 and 0d6de419 came first.
No run had a wrong answer or lost data. The single machine was shared, with a load average of 10 to 160 on 32 cores, so no latency here is a measurement of speed.

### Method

"History" is the checker of `docfed verify` and `FaultTest`, which compares every HTTP and PostgreSQL response with its own model. The long runs started `FaultRun` directly, with the arguments of
`-Dfaults.seed`, `-Dfaults.count`, `-Dfaults.rate` (400, or 300 for mixed stores), `-Dfaults.stores` and the views' placement. "Probe" is `experiments/fault-probes`, and a "scenario" is a script around both, which is not in the repository.

The run on several machines had six servers and one client, each a virtual machine with 3 cores, and TLS on all connections. Two federations with 4 ports, 2 mediators and 2 replicas of each embedded source shared the servers, and so their faults.
One had 4 view nodes, and `failed_inspection` in its mediators. The other had the tariff and one port on PostgreSQL, with one replica.

### Histories

| machines | stores | views | seed | operations | answered or committed | from views | by the PostgreSQL protocol | faults | violations |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | embedded | view nodes and mediators | 9111 | 57,547 | 43,711 | 18,247 | 4,130 | 41 | 0 |
| 1 | embedded | mediators | 9113 | 50,014 | 37,018 | 15,540 | 3,556 | 30 | 0 |
| 1 | embedded | none | 9115 | 41,471 | 27,927 | 0 | 2,693 | 25 | 0 |
| 1 | with PostgreSQL and MongoDB | view nodes and mediators | 9114 | 25,974 | 19,761 | 7,465 | 1,946 | 30 | 0 |
| 1 | with PostgreSQL and MongoDB | mediators | 9112 | 37,151 | 26,956 | 10,467 | 2,577 | 30 | 0 |
| 1 | with PostgreSQL and MongoDB | none | 9116 | 16,638 | 8,467 | 0 | 680 | 25 | 0 |
| 1 | embedded | view nodes and mediators | 9117 | 18,174 | 15,086 | 6,508 | 1,506 | 12 | 0 |
| 1 | with PostgreSQL and MongoDB | mediators | 9118 | 12,709 | 10,066 | 4,007 | 949 | 12 | 0 |
| 7 | embedded | view nodes and mediators | 9901 | 27,835 | 17,865 | 7,439 | 1,745 | 11 | 0 |
| 7 | with PostgreSQL | mediators | 9902 | 16,551 | 10,054 | 3,702 | 869 | the same 11 | 0 |

Seeds 9111 to 9116 reached only six of the ten crash points, because a role's later steps need a second pass through the fault plan. Seeds 9117 and 9118 therefore ran a copy of `FaultInjector` that plans only crashes, and each reached all ten.

The 11 faults on several machines, in 195 s, were 6 power losses that dropped unsynced writes, 3 partitions, a pause, and a period of lost, duplicated and reordered packets.
One power loss hit all servers within 4 s, and two also emptied directories of the first federation: a log node, three source replicas and two view nodes.

The trial runs had 327,894 operations and 242 faults on one machine (seeds 9101 to 9106). On several machines, f7fb3e71 had 80,199 operations under 15 faults, among them a clock jump of 2 days and back; its mixed federation had no views.

### The promises

| source | promise | checked by, and result on 2ba94772 |
|---|---|---|
| README, guarantees | An acknowledged amendment is durable and seen by every later query; a refused one never appears, even in part | history, with power loss and at all ten crash points |
| README, guarantees | A document is one committed version, and all pages show one snapshot | history; 2,826 probe reads of 8,000-row dossiers under amendments |
| README, guarantees, SQL | An answer is complete, or partial on request with its sources named; nothing is missing or duplicated; unknown is not empty | history; `DifferentialTest` seeds 9510 to 9517 and mixed 9550 to 9552 |
| amendments | One order, `expected_version`, an id commits once, a status is final, the history is exact | history |
| amendments | An id is created once, and an `insert` never overwrites | probe: 2,026 races of creates, 47 with an import, 590 of inserts |
| guarantees, operations | Recovery needs no operator; an old or empty node catches up first; only documented errors occur | history; every node was ready after every run |
| guarantees, operations | Damage is detected; a damaged view is replaced | scenario, below |
| operations | A full disk gives no wrong answer, and a mediator that cannot audit refuses | scenario: 21,391 operations while the disks of a source, a mediator, a view node and a log node were each full for 10 s. No node exited; 1,044 reads got `AUDIT_LOG_UNAVAILABLE` |
| operations | Overload only delays or refuses | `docfed bench` at 20,000/s for 8 s: of 163,162 searches, 971 got 429, 11,241 took over 10 s including the wait for one of 4,000 connections, and none was wrong. No amendment failed |
| operations, HTTP API | A huge dossier blocks no other query | 2 fast and 4 slow readers of 500,000 items; none of 3,030 searches missed |
| operations | The warm-up writes nothing | scenario, below |
| HTTP API | `timeout_ms` ends a request; values keep their exact form | scenario and probe, below |
| PostgreSQL protocol | A `REPEATABLE READ` transaction reads one snapshot | probe: 1,224 transactions |
| views | A view changes no row | history; 2,037 probe comparisons with `"use_views": false`; `ViewCoverageDifferentialTest` seeds 9570 to 9577 |
| views | A view answers while its sources are down, and nothing needs a view | `outage_probe.py`: 126 searches and 2 amendments |
| security | A row filter hides exactly the other documents, and no expression fails on them | probe: 1,360 answers by HTTP and 1,356 by `psql` under faults; `policy_probe.py`, below |
| security | Every answer and refusal is audited first | probe: all 65,291 had a record, 13,358 of them in the run with 4 power losses of mediators |
| security | A revocation holds within 3 s, and account changes are atomic | probe: 3,716 later uses got 401 and none succeeded; 382 races lost no update |
| import | All or nothing | only on f7fb3e71, on several machines: 876 reads around 48 imports, of which 13 were acknowledged |
| backup | `restore --all` returns the backup's data and refuses lost commits; a restored shard loses nothing | `restore_probe.py`: 60,116 equal documents and 50 refusals; 10,337 operations around a shard's restore |
| sources | A read-only source is read in one transaction, never copied, and named | `owner_probe.py`: 2,511 searches under 4 faults |
| deployment | A cluster serves throughout `cluster restart` | 19,092 operations had no error response. 560 reads got no response, since this client also calls a mediator that is down |

### The latest changes

| change | check |
|---|---|
| An amendment reads at an older snapshot, and prepares from a view's header | All histories |
| The warm-up sends dry-run amendments | After 400 of them, the snapshot number, the digest of all documents and the count of audited amendments were unchanged, and the id `warm-up-1` was unused. A first attempt proved nothing, because a federation below 20,000 documents is not warmed up |
| Verified copies of segment chunks | 4,673 bits were flipped in the files of five running nodes, with 600,000 dossiers and 250 searches/s. Both tariff replicas exited in turn, and were emptied and copied from the other; the view nodes kept running. None of 54,983 searches missed or was wrong. 1,000 each were compared with the reference and with the sources, and 1,000 further probes held their match. A trial with a budget of 12 MiB ran for 7 minutes, to allow evictions, which were not counted |
| File copies between replicas | Those copies, and the empty disks of all histories |
| The coarse timer | With the log or the tariff paused, 12 timeouts of 50 to 1,500 ms each ended 2 to 8 ms after their deadline |
| The number and string writers | `value_probe.py`: 751,295 values, beside powers of 2 and 10, in nine scales, in the years 1 to 9999, and with an escaped character at any offset, came back unchanged |
| Declared indexes, whole collections in a view, pages from a filtered view, and a view in the mediators beside view nodes | The example's views have all four, and every history with views used that file. The workload's amendments move dossiers into and out of the filters |
| An index leads under a row filter that is an expression | `policy_probe.py`: 1,400 statements that fail on exactly the hidden documents, in filters, sort keys, groups and aggregates, gave the expected rows with and without views. It first confirms that they fail for the administrator. It does not show which view answered |

### Defects

- **`docfed verify` exited if one of its first creates got no response.** On a busy client, a cold JVM's first request failed for both federations, probably at the 1 s connection timeout. It now resends them after a transient failure, which `WorkloadTest` checks.
  The trial run on several machines therefore recorded no history during its first 7 faults, which only the probes saw.
- **`restore_probe.py` reported 10 violations that were the scenario's fault.** Its file of lost commits still held five cursors of the trial run's cluster, which had another secret.
  Both mediators rightly refused those with `INVALID_REQUEST` instead of `SNAPSHOT_EXPIRED`. All 50 requests for this cluster's commits got the expected error, so it was not run again.

### Not checked

- On several machines: MongoDB, a restore, a slow disk, and any run longer than 5 minutes at a time. No snapshot reached its 10-minute horizon on purpose.
- A database's failover, adding a source or a range, text ids and HTTP sources under faults, and a write that fails in the commit log.
- Left to their own tests: cancellation and disconnects, hidden fields, OpenID Connect, shared ids, adoption, an owner's DDL and triggers, data of release 0.1.0, CSV input, time zones, the size limits, pushdown, the console and the shell.
- The daily verification of files, response times as a channel around a row filter, a view's response to exhausted memory, and all figures for speed and scale.

## Live sources and definition changes, at bcdf811c

Two testers who had written none of the code read it for ways to break a promise, and tried those on separate processes with their own checkers.

| Area | What held | What broke |
|---|---|---|
| Live sources | 298,874 owners' commits under 33 faults and operations; 9,284 answers, none torn, stale or wrong | Two losses, a wrong answer, a stale answer, a leak and a crash loop, all fixed and retried by the tester |
| `cluster apply` | 154 random changes under 55 faults; 41,774 amendments and 33,131 answers, none wrong | Two wrong answers, a leak, a corrupted export and six outages. The tester did not retry the fixes |

Random faults found none of the losses or wrong answers. Each needed a particular sequence that reading suggested, such as DDL that is undone between two checks, or a field that is dropped and added again while a node is down.

Three smaller faults were fixed later: an import accepted the id of an invalid live row, a document whose id a live partition had inserted too could not be dropped, and another database URL left the old slot.

Not fixed: during an apply on four overloaded cores, p99 rose from 60 ms to 3 s, without a miss.

Not tried: network partitions of live sources, a failover with the old primary still running, PostgreSQL releases other than 15, and concurrent applies.

## Owners' databases, recovery and exports

A model tester who had written none of the code tried legacy tables with triggers and cascades, and the loss of the commit log, on separate processes.

| Find | Outcome |
|---|---|
| Amendments of live sources destroyed rows and values that no preview showed, in six ways, and left sequences behind. Managed sources held in the four that were tried on them | [Fixed](bugs/live-amendment-destroys-unshown-data.md) |
| `recover` tore, repeated and rolled back amendments of live sources, never finished after moves, and missed an added source | [Fixed](bugs/recovery-ignores-live-databases.md) |
| A restored copy of a cluster rolled back the original's amendments | [Fixed](bugs/restored-log-rolls-back-amendments.md) |
| `restore --all` served half of an amendment without notice | The source is now [diverged](live-divergence.md), and `source reconcile` names the documents |
| A rebaseline exported requests that set computed fields | [Fixed](bugs/rebaseline-exports-computed-fields.md) |
| An invalid row disclosed a hidden id | [Fixed](bugs/invalid-row-discloses-hidden-id.md) |
| A CSV export dropped the quotes of a JSON string, and an import refused an exported `-Infinity` | Fixed |
| An amendment whose session the database had ended for idleness got 502 | It is now retried. No test has this case |
| A move between two live sources of one table is refused | Open, among the known issues |

The author of the fixes ran the tester's scripts again. The tester has not tried to break them.

## Transactions, SQL writes and the change feed

A model tester who had written none of the code tried them on separate processes. The change feed, 3,365 alerts, 5,747 reads of past snapshots and 701 transfers between documents showed no fault.

| Find | Outcome |
|---|---|
| A transaction of several documents that a trigger refused only together stopped the shard's writes | Such transactions are refused at a managed database with triggers |
| A written time was stored in the local time zone | Fixed |
| An `INSERT` ignored surplus columns | They are refused |
| The dry runs of a transaction took time quadratic in its documents | The documents are tried together |
| A transaction that conflicted with itself got the wrong error code | Fixed |
| A repeated `amendment_id` took the arrays `['a, b']` and `['a', 'b']` for one parameter | Fixed |

The tester's scripts showed these faults. The tester has not tried to break the fixes.
