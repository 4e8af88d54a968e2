# Measurements on many machines with cached views

Releases up to 376e76e kept [cached views](cached-views.md) in each mediator. These are their last figures on many machines, each from one run. [The attempts](scaling.md) that led to them are recorded separately, and [docs/scaling.md](../docs/scaling.md) has the hardware and the figures with materialized views.

TLS was off. The builds did not yet sync an audit record before each answer, or verify blocks after use. A p50 is the mean of the drivers' medians, and a p99 is that of the worst driver.

## 3 billion dossiers

One replica of 140 shards, with a [pool](../docs/deployment.md#many-machines) for each row. The 2.3 TB loaded in 801 s. CPU is for each search at 1,500/s, amendments and large fetches included; the tunnel is most of the difference between the two columns.

| Role | Machines × cores | Shards | Data | Busy | Process CPU ms | Machine CPU ms | Disk reads/s |
|---|--:|--:|--:|--:|--:|--:|--:|
| tariff | 88 × 2 | 88 | 1,770 GB | 27% | 14.3 | 31.3 | 47,700 |
| 30 ports | 22 × 4 | 40 | 360 GB | 43% | 16.1 | 25.0 | 6,800 |
| treasury | 10 × 6 | 10 | 137 GB | 16% | 3.1 | 6.4 | 7 |
| lab | 2 × 2 | 2 | 8 GB | 27% | 0.2 | 0.7 | 0 |
| commit log | 3 × 3 | | | 26% | 0.6 | 1.6 | 1 |
| mediators | 14 × 4 | | 0.9 GB each | 47% | 6.8 | 17.7 | 2 |
| all | 139, 393 cores | 140 | | 32% | 41.1 | 82.7 | |

**Cold** is the first 35 s of traffic, at only 240/s: new JVMs and no cached view. The files of the ports, treasury and lab had been read once into the page cache. Each mediator then needed 76 to 94 s, mostly without traffic, to build its one view, the 10.6 million dossiers with a failed inspection. One left out two fields, and built it again. **Warm** is the 600 s at 1,500/s over 4,000 connections, with 150 amendments and one large fetch a second, after 100 s of rising traffic.

| Class | Cold p50 ms | Cold misses | Cold p99 ms | Warm p50 ms | Warm p99 ms | Calls | Response KB |
|---|--:|--:|--:|--:|--:|--:|--:|
| `carrier_failed_unpaid` | 9,879 | 56% | timeout | 32 | 243 | 38 | 313 |
| `lookup` | 150 | 0 | 3,373 | 31 | 154 | 39 | 5 |
| `trader_history` | 448 | 0 | 5,214 | 53 | 220 | 107 | 174 |
| `commodity_unpaid` | 703 | 0.5% | timeout | 112 | 429 | 275 | 341 |
| `rare_inspection` | 7,440 | 15% | timeout | 39 | 217 | 77 | 335 |
| `never_inspected` | 658 | 0 | 5,227 | 58 | 263 | 104 | 304 |
| `either_risk` | 988 | 2% | timeout | 70 | 316 | 74 | 266 |
| `top_value` | 6,577 | 33% | timeout | 102 | 928 | 77 | 3,437 |
| `duty_gap` | 419 | 4% | timeout | 101 | 4,280 | 555 | 297 |
| `count_by_port` | 9,598 | 49% | timeout | 19 | 253 | 1 | 1 |
| all | 1,482 | 21% | timeout | 46 | 360 | 97 | 363 |

- The warm figures are those of the seven drivers that did not amend: 787,862 searches, none of them wrong by the [checks of every response](../docs/benchmark.md#checks).
- 139 of them missed. 63 passed the 10 s timeout, nearly all `duty_gap`. 76 got 503 when one mediator heard nothing from one treasury shard for 1.6 s, and the shard had no second replica.
- The 82 MB fetch took 1.5 s at the median, and 2 of 600 missed.
- **No answer was compared in full at this size**, so missing rows would not have been seen. This run's amendment latencies were not recorded either; the next table has those of the shorter runs.

| Offered | Seconds | Missed searches | p50 ms | p99 ms, best and worst driver | Amendment p99 ms | Missed amendments |
|--:|--:|--:|--:|--:|--:|--:|
| 400/s | 40 | 0 | 28 | 144, 192 | 70 | 0 |
| 750/s | 40 | 1 | 30 | 188, 281 | 108 | 0 |
| 1,100/s | 40 | 2 | 38 | 262, 304 | 148 | 0 |
| 1,500/s | 600 | 139 | 46 | 323, 360 | | |
| 2,200/s | 25 | 6 | 85 | 700, 1,417 | 313 | 0 |

### What limits it

At 1,500/s no machine was more than 60% busy, so latency is the limit and not throughput.

- **Fan-out.** A page of 50 dossiers lies on about 40 tariff shards, and a search by commodity asks all 88. Each round trip waits for its slowest machine. Larger disks would mean fewer shards: the tariff has 88 only because of its size.
- **The network.** `count_by_port` makes about one call, and still has a p99 of 253 ms. A 3.4 MB `top_value` response holds a link for 20 ms, and a large fetch for over a second.
- **`duty_gap`** tests all of a busy trader's dossiers in the window when few pass its threshold, because no source can filter on a sum. That work grows with the data.
- **Cached views.** Only the smallest can be built in time, so lookups by `mrn` and searches by trader ask every port shard. Each mediator builds its own.

## Cost of a search by size

![CPU and bytes for each search, from 3 million to 3 billion dossiers](scaling.svg)

| Dossiers | Machines | Rate | Process CPU ms | Machine CPU ms | Calls | From sources KB | Response KB |
|---|--:|--:|--:|--:|--:|--:|--:|
| 3 million | 4 | 950/s | 4.2 | 6.6 | 4 | 24 | 79 |
| 30 million | 4 | 950/s | 8.4 | 11.0 | 18 | 55 | 143 |
| 300 million, 2 replicas | 44 | 1,500/s | 27.5 | 43.1 | 39 | 100 | 256 |
| 3 billion | 139 | 1,500/s | 41.1 | 82.7 | 97 | 158 | 363 |

A thousand times the data costs ten times the process CPU. Responses grow because more searches fill their page. The two smaller runs had no large fetches, and the four runs used slightly different builds. [One machine](../docs/performance.md) with faster cores and enough memory for all cached views spends less.

## Faults at 300 million

2 replicas of 44 shards, 1,500 searches/s for 220 s, with amendments and large fetches. `cache_mib` was 400, which leaves room only for the small cached views, as at 3 billion. The load took 420 s.

| Role | Machines × cores |
|---|--:|
| tariff | 18 × 4 |
| ports | 10 × 4 |
| treasury and lab | 3 × 8 |
| commit log | 3 × 2 |
| mediators | 10 × 4 |

Four machines were destroyed in turn, with their disks and without closing their connections. Six of the eight drivers used only the mediators that stayed, and the latencies are theirs. The worst second is taken from the 5 s after the fault.

| Destroyed | Failed searches | Worst second's p99 | Replica rebuilt in |
|---|--:|--:|--:|
| a tariff machine | 0 | 0.3 s | 324 s for 19 GB |
| a mediator | 398, all on its own connections | 0.3 s | |
| the commit log's leader | 0 | 1.2 s, in three seconds running | |
| a machine with six port replicas | 0 | 1.3 s | 71 to 204 s for 6 GB |

- Over the whole run, p50 was 30 ms and p99 194 ms. Without a fault, single seconds also reach 1.2 s: two slow searches set the p99 of one driver's 188.
- None of 329,777 answers was wrong, and 31 were compared in full. All 33,081 amendments committed, with a p99 of 102 ms.
- A rebuild is timed from the node's start on an empty machine until it is ready. The traffic ended during both. These replicas generated their data again, on all cores. A replica of data that was imported from files copies its peer on one thread, which was not timed.

## Four times the machines

30 million dossiers on 4-core machines, 20 s at each rate, without large fetches.

| Source machines + mediators | Shards | Highest rate without a missed search | p50 | p99 |
|---|--:|--:|--:|--:|
| 3 + 1 | 36 | 1,100/s | 122 ms | 785 ms |
| 12 + 4 | 47 | 4,000/s | 117 ms | 769 ms |

That is 3.6 times the throughput, at the same latency. In both, the mediators' links were nearly full. Three reservations:

- The larger cluster reached this only after about 7 minutes. Until then its mediators were building views of all dossiers, and it refused 3 to 14% of 3,050 to 3,800/s.
- At 4,000/s, 36% of its amendments timed out; their driver had only 33 connections for 400 a second.
- A second pair of runs gave the amendments 400 connections and set `cache_mib` to 400. No amendment missed, up to 355 a second. At the highest step, four mediators sent 3.9 times the bytes of one. But 0.1 to 6% of the searches got 429 at every step on both clusters, and one driver ran out of step, so it gives no highest rate.

## 15,000 searches/s on 3 billion dossiers (extrapolated)

The measured cost of a search × 15,000, at 50% utilization. The low end counts only docfed's processes, as on a network without a tunnel; the high end counts the whole machines.

| Role | Cores | Other needs |
|---|--:|---|
| tariff | 430 to 940 | 480,000 random reads/s, or 1.8 TB of memory for each replica |
| ports | 480 to 750 | 360 GB of memory for each replica |
| treasury and lab | 100 to 210 | 145 GB of memory for each replica |
| mediators | 200 to 530 | 5.4 GB/s to clients and 2.4 GB/s from sources |
| all | 1,200 to 2,400 | |

On 32-core machines with 256 GB of memory, NVMe disks and 25 Gbit/s, that is about 40 to 80 machines, with two or more replicas. They would need far fewer shards, and calls are batched more at higher rates (32 ms of process CPU at 2,200/s), so this is likely an upper bound. The commit log would take 1,500 amendments a second; it was not measured above 355 on many machines.
