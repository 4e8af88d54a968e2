# From 30 million to 3 billion dossiers

All runs were on virtual machines, once each. [Their final figures](scaling-with-cached-views.md) are recorded separately. This is what broke at each step, in order, in two attempts. The first one's raw results were lost.

## The client's link, mistaken for the engine

At 30 million, four times the machines first gave 1,290 searches/s, with every server half idle and no 429s. The mediators logged 1.3 s where the driver saw 5 s, and the classes with the largest responses were the slowest. One machine's network carried about 170 MB/s, and a response averages 145 KB there, 260 KB at 300 million and 360 KB at 3 billion. With five drivers the same cluster held 2,800/s. The driver refused to run twice on one cluster, so a driver that neither amends nor compares now skips that check.

Response size also sets the mediator count: 1,500/s at 3 billion is 540 MB/s.

## Too many shards

The first planner used one shard size limit for all sources, and lowered it until the machines were balanced. For 130 machines that gave 508 shards, 353 of them for the tariff office. With a separate limit for the largest source, and less load assigned to the small ones, it gave 194. I changed both at once, so the gain of each is unknown. The second change was a mistake: see the last section.

## Temporary space

Each building thread spools up to 1 GiB. I checked that against the largest shard, 18 GB on a 25 GB disk, and not against machines with three port shards and so 12 threads. Nine of those filled their disks, and 15 of 194 shards failed after 754 s. I moved four shards to emptier machines and repeated the command, which kept the other 179 and committed after 249 s more. A writer now ends its segment once half of the disk's free space is gone, which needs no knowledge of the other writers. In the second attempt no disk fell below 2.9 GB, and no shard failed.

## Heap that was never returned

After the load each source node held about 2 GB of heap with little live in it. A machine with four nodes had 8.5 of 16 GB in use, and read 80 to 160 MB/s from disk under 150 searches/s. Forced collections brought it to 1.3 GB. The 10-minute run had that done by hand on the port and treasury machines. Nodes now collect once after a parallel generation; that code has not been run at this size.

## The view advisor could not see the slowest searches

At 300 million, the mediators built the view of failed inspections at 20 searches/s without the payment columns, and never added them. At 500/s the treasury was saturated and p99 was 7.6 s.

My first explanation was the cost model: 80 ns for each id was measured on data that fits the CPU's caches. I scaled it with the document count. After a restart p99 was 162 ms at 1,000/s. But a restart without that change, made by accident, had also chosen the payment columns, so the scaling is not shown to be what fixed it. It may be what added the view of unpaid dossiers.

At 3 billion the columns were left out again, with the scaled cost. The cause: a subquery's cost was recorded when it answered, and the advisor reads a search within a second of its start. The slower a source, the less it seemed to cost. The advisor now charges an unanswered subquery its waiting time. All ten mediators then chose the full view at the first attempt. Both changes are off at 30 million and below, where a slow call usually means a cold JVM.

| 3 billion | Offered | p50 | p99 |
|---|--:|--:|--:|
| No view, second 30 s of traffic | 120/s | 1,679 ms | 28% missed the 10 s timeout |
| Failed inspections, without payments | 200/s | 50 ms | 3,441 ms |
| With payments | 520/s | 40 ms | 278 ms |

The build without payments took 62 s. The build with them had done about a quarter after 90 s, because the searches that lacked it saturated the treasury and the build runs in the bulk lane. I stopped the traffic, and it ended after 150 to 158 s in all. A cold cluster of this size cannot be given its full traffic at once.

## What limited the first attempt

The 20 machines that hold the treasury run at 80 to 90% CPU, while the 97 of the tariff office are mostly idle. I had given the treasury 7% of the sources' load, from the 30-million profile, and it takes a third. At 300 million a cached view of unpaid dossiers removes most of that work. At 3 billion that view has 173 million dossiers, and no mediator built it: a build must fit in a quarter of the 10 minutes for which a snapshot is kept.

Not tried, in the order I would try them:

1. Place by the measured load, with the treasury on three times the cores.
2. Let a view cover only the newest ids, or build it in ranges at successive snapshots.
3. Build a view once and copy it to the other mediators. Ten mediators read the same rows ten times.
4. Cut the fan-out. A search makes about 130 calls, because every window goes to all 97 tariff shards or all 67 port shards. Wider stripes for old ids would let a date window rule shards out.

## Second attempt: the load

One thread, one run each, microseconds of wall time for each document: tariff 20.8, a port 9.9, treasury 1.65. The profile is flat: the generator is 15% of the tariff's time, dictionary lookups 20%, index building 13%. A word-at-a-time hash that is kept in the slot gave 18.5, 8.6 and 1.53.

On 2-core virtual machines the tariff took 24 to 40 µs before that change. I expected the disk to be the cause, because each 1.7 GB of segments caused 6.7 GB of writes: the spool and the zero-filled segment are written back before they are used. With `vm.dirty_background_ratio=75` the writes fell to 1.7 GB, and the time did not change (12 runs on 4 machines). The processors are slower. The rest of the first attempt's 100 µs of machine time for each dossier was idle cores.

## Four times the machines, 30 million

4-core machines, 20 s at each rate, no large fetches, single runs in this order.

| Machines | Offered | Answered | Refused | p50 ms | p99 ms | Note |
|---|--:|--:|--:|--:|--:|---|
| 3 + 1 mediator | 600 | 599 | 0 | 25 | 121 | |
| | 800 | 808 | 0 | 41 | 239 | |
| | 950 | 944 | 0 | 46 | 236 | |
| | 1,100 | 1,112 | 0 | 122 | 785 | |
| | 1,300 | 845 | 36% | 2,323 | | |
| 12 + 4 mediators | 2,400 | 2,408 | 0 | 84 | 422 | all mediators building a view of all documents |
| | 3,200 | 3,113 | 3% | 128 | | the same |
| | 3,800 | 3,546 | 7% | 205 | | the same |
| | 4,400 | 3,486 | 21% | 453 | | some building |
| | 3,050 | 2,648 | 14% | 151 | | a minute later; mediators were still changing their views |
| | 3,550 | 3,544 | 0 | 118 | 708 | |
| | 4,000 | 4,005 | 0 | 117 | 769 | |

The 4x runs at 3,550/s and 4,000/s lost 3% and 36% of their amendments to the timeout. I first blamed the coordinator. The cause that fits is my script: the one driver that amends had a twelfth of the connections, so 33 for 400 amendments a second. Later runs give it 190.

## Faults at 300 million

2 replicas, 44 shards, 1,500/s for 220 s, `cache_mib` 400. Load: 420 s. p50 30 ms, p99 170 to 194 ms on the six drivers that did not use the destroyed mediator. No wrong answer, 31 compared in full. The only misses were 398 requests on connections to the destroyed mediator. The log leader's loss gave four seconds with a p99 of 1.2 s. Rebuilds took 324 s for 19 GB and 204 s for six port replicas.

The ports used 11 ms of CPU for each search, about 0.4 ms a call, with a flat profile.

## Placement by pools

The planner balanced size and load over one list of machines, and `cluster profile` counted the import's CPU as load. Packing in two dimensions over unequal machines would have needed a shard size for each kind. Pools are simpler, and are also how separate owners' machines look. With the tariff on 2-core machines, the load took 801 s on 337 cores, against 1,003 s on about 520. The cores were 62% busy: the slowest tariff machine took 800 s, the median 607 s and the fastest 451 s.

## 3 billion again

| | First attempt | Second |
|---|--:|--:|
| Cores, shards | about 570, 194 | 393, 140 |
| p50, p99 at 1,500/s | about 100 ms, 3 s | 46 ms, 360 ms |
| Calls a search | 130 | 97 |
| Treasury's machines | 80 to 90% busy | 16% |

Pools, fewer port shards, the [sum threshold](sum-thresholds.md) and default compiler thresholds for the ports arrived together, so the gain of each is unknown. I gave the treasury 60 cores from the first attempt's load, and it used 10.

Wider stripes were not built. By my estimate they save about 15 of the calls: a search by commodity still asks every shard, and the pages of rare carriers span hundreds of millions of ids. They would also put the newest ids, which most searches and amendments use, on one machine.

## What I lost

- **The full comparison at 3 billion.** `--verify-time` only stopped new comparisons from starting, and one can scan 3 billion ids. I also gave it half of its machine, to run other rates meanwhile. It overran, the machines were released, and the driver writes its report only afterwards. A comparison now stops at the deadline.
- **The second scale-out pair.** The amending driver opened its 4,400 connections one at a time, and fell behind the others at each step. That build also refused 0.1 to 6% of searches with the mediators 65 to 82% busy, which the first pair did not. It had the admission limit that halves when the scheduler's queue grows, and a smaller cache. I did not isolate the cause.

## Next, in order

1. Fewer, larger tariff shards, and a second replica, so that hedged calls can hide a slow machine.
2. Pace large responses, which fill a mediator's link and delay every search behind them.
3. Build a view once and copy it. One of 14 mediators also chose different fields from its own small sample.
4. Copy a replica on several threads.

## 300 million with materialized views

The layout had one replica of each source and no TLS: tariff 10 × 4 cores, ports 6 × 4, treasury and lab 2 × 8, commit log 3 × 2, view nodes 8 × 6 and mediators 8 × 4. A search took 11.7 ms of process CPU. Each row is one run at 1,500/s unless it gives several; the first rows are the worst driver's p99, the others are merged.

| state | seconds | p99 ms |
|---|--:|--:|
| cached views (376e76e) | | 99 to 110 |
| first version of the views | under 120 | 67 |
| fetches bounded by bytes, a search's shards asked at once above a miss rate of 0.15, and shard bounds | under 120 | 48 |
| a later build, with three faults of view nodes | 110 | 48 |
| 83b0141e, three runs | 300 | 74, 102, 63 |

The short runs met the target and the long ones did not. In the second long run, the p99 of single seconds rose from about 50 ms to 100 to 300 ms in the last minute; nothing was sampled then.
The third had every machine's steal time sampled, and a log of collections everywhere but the ports. Collections paused for at most 33 ms, and under 0.7% of the time. The hosts withheld up to 1.2 cores of a machine for 30 s.
Its seconds stayed between 42 and 60 ms for minutes, with no restart since the second, so nothing accumulates from run to run. That points to the hosts, but no run on dedicated machines confirms it.

Overlapping quorum reads of the snapshot number would have saved about 0.6 ms, and was left out.

Without views, an earlier run held 1,000/s without a miss at a p99 of 1.3 s. The final 60 s at that rate had 10 misses and a p99 of 4.8 s, so 1,000/s is at the ports' capacity.

Next: two replicas of the tariff's newest range, so that hedging can hide a slow machine; a warm-up for the amendment path; and a view that holds commodity codes for all dossiers.

The next sections have the full figures of 83b0141e on that layout. After a restart of all nodes it had no miss, and a p99 of 373, 415 and 1,393 ms at first, part of which was [the driver's own cold code](three-billion.md#the-rehearsal).

### The mix at 1,500 searches/s

Three runs of 300 s, in order, on one cluster, with 150 amendments and one large fetch a second. None of their 1.35 million searches missed, and none was wrong by the [checks of every response](../docs/benchmark.md#checks). In the first, 1,000 probes for missing rows and 200 comparisons with `"use_views": false` found no wrong answer.

| class | p50 ms | p99 ms | calls | response KB |
|---|---|---|--:|--:|
| `carrier_failed_unpaid` | 22, 19, 20 | 70, 97, 58 | 10 | 159 |
| `lookup` | 19, 17, 17 | 62, 87, 50 | 6 | 4 |
| `trader_history` | 26, 22, 23 | 75, 107, 60 | 16 | 169 |
| `commodity_unpaid` | 27, 23, 24 | 77, 109, 63 | 17 | 286 |
| `rare_inspection` | 30, 25, 25 | 77, 112, 65 | 20 | 315 |
| `never_inspected` | 24, 19, 23 | 65, 100, 61 | 15 | 304 |
| `either_risk` | 28, 23, 25 | 75, 109, 64 | 17 | 258 |
| `top_value` | 39, 35, 37 | 104, 157, 100 | 17 | 2,057 |
| `duty_gap` | 23, 20, 21 | 75, 101, 61 | 10 | 210 |
| `count_by_port` | 15, 13, 15 | 47, 72, 42 | 2 | 1 |
| all searches | 24, 21, 22 | 74, 102, 63 | 13 | 250 |
| amendments | 40, 34, 41 | 98, 143, 100 | | |

The 82 MB fetch began within 35 ms and ended within 1.0 s at the median. With `--compression none`, 30 s had a p50 of 23 ms and a p99 of 89 ms.

No role's processes use more than a quarter of its cores, so the limit is latency: each round trip waits for the slowest of its machines. `count_by_port` makes two calls and returns 1 KB, and already has a p99 of 42 to 72 ms.
The hosts are the likeliest cause of the spread between runs. In the third, they withheld over half a core from five machines for 30 s at a time, while no garbage collection in a view node, mediator, tariff node or the commit log paused for more than 33 ms.

### Shapes outside the mix

[`--mix other`](../docs/benchmark.md#shapes-outside-the-mix) at 100/s for 30 s, beside the mix at 1,500/s.

| shape | p50 ms | p99 ms | calls |
|---|--:|--:|--:|
| `released_after_failure` | 26 | 77 | 19 |
| `detained_at_port` | 24 | 79 | 17 |
| `lab_inconclusive` | 26 | 81 | 19 |
| `container_history` | 30 | 89 | 20 |
| `carriers_disputed` | 30 | 90 | 19 |
| `oldest_debts` | 32 | 90 | 19 |
| `valuable_from_origin` | 40 | 119 | 17 |
| `importer_chapter` | 90 | 235 | 49 |
| `broker_unpaid` | 31 | 281 | 12 |
| `costly_commodity` | 66 | 504 | 30 |

`importer_chapter` and `costly_commodity` filter on line items, which no view of all dossiers holds, so they take several rounds to the tariff office.

### Without views

`--no-views` on the same cluster. A search makes about 70 calls.

| offered | seconds | misses | p50 ms | p99 ms | `carrier_failed_unpaid` p99 ms |
|--:|--:|--:|--:|--:|--:|
| 100/s | 60 | 0 | 33 | 170 | 230 |
| 500/s | 30 | 0 | 69 | 565 | 433 |
| 750/s | 30 | 0 | 86 | 820 | 1,006 |
| 1,000/s | 60 | 10 | 1,056 | 4,751 | 6,181 |

The ports' 24 cores are the limit. An id does not reveal its port, so each bound set of ids goes to all 30, which spend 12 ms of CPU on an average search.

## Figures of release c32f41a6 that its manual held

### 300 million dossiers, with two replicas and TLS

This cluster has 49 machines with 212 cores, of which 8 are mediators and 8 are view nodes. A replica of the views takes 22% of a replica of the sources.

| measure, at 1,500 searches/s unless stated | target | measured |
|---|--:|--:|
| 5 minutes: p50 and p99 | p99 50 ms | 20 and 128 ms, missed; no search missed |
| the slowest class, p99 | 200 ms | 190 ms |
| the first 30 s after a restart of all nodes, p99 | 200 ms | 303 ms, missed; no search missed |
| ten [shapes outside the mix](../docs/benchmark.md#shapes-outside-the-mix) alone, at 100/s for 25 s, p99 | 100 ms | 116 to 476 ms, missed |
| one year's `sum(declared_value)` by port, idle | 1 s | 0.7 to 0.8 s |
| a lost replica of 19.7 GB is copied from its peer | 300 s | 415 s, missed |

One mediator's host withheld nearly a core during the 5 minutes. The slowest shapes filter on line items, which no view of all dossiers holds.

In a further run, a source, a view node, a mediator and the commit log's leader were each paused, cut off and destroyed. None of the 457,178 searches sent to the other mediators and none of the 57,119 amendments missed, and no answer was wrong, including 1,000 probes and 200 comparisons with the sources. Each fault of the leader raised the p99 to between 0.7 and 1.4 s for two or three seconds. Requests on connections to a failed mediator are lost.

### Four times the machines

These runs have 30 million dossiers on 4-core machines, with the views in the mediators and no large fetches. Each rate was held for 60 s, and no amendment missed.

| offered to each mediator | 3 + 1 machines: answered, refused | 12 + 4 machines: answered, refused |
|--:|--:|--:|
| 900/s | 892/s, 0 | 3,602/s, 0.2% |
| 1,100/s | 1,101/s, 0.3% | 4,330/s, 1.5% |
| 1,300/s | 1,288/s, 0.7% | 4,910/s, 5.6% |

The larger cluster answers 3.8 times as many searches at the highest step, but only 2.8 times as many at the highest steps with under 1% refused. The mediators' CPU is the limit.
