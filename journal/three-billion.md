# 3 billion dossiers with materialized views

This entry has the first run at this size with materialized views, and what led to it. [A later run](where-time-goes.md) measured where the time goes. The [earlier run](scaling-with-cached-views.md) at this size had a p99 of 360 ms and 97 calls a search.
All machines are virtual and share their hosts, and each figure is from one run.

## Views that fit

The views had to stay within a quarter of the sources' 810 bytes a dossier, and within 60 disks of 24 GiB. They took 196 bytes at 3 million and 223 at 300 million, because a slice's dictionary of traders grows with the data set.
One slice of 4 million, generated with the 10 million traders of the full size, showed where the bytes were:

| `all_dossiers`, bytes a dossier | derived indexes | declared only (calculated) |
|---|--:|--:|
| the header's indexes | 54.5 | 24.5 |
| the payments' indexes | 17.3 | 5.8 |
| the other indexes | 11.5 | 11.3 |
| rows and dictionaries, with whole inspections and payments | 134 | 134 |

The store derived eight pairs of header fields, and its limit had dropped those with `carrier`, the field that searches use most. A view that lists `indexes` now gets exactly those.
That paid for `paid_at` (12.7 bytes), the one field for which every page still called the treasury, which has one replica and so cannot be hedged.

- Not built: a common divisor for a column, which would store whole seconds in 20 bits fewer (about 8 bytes a dossier). It changes the segment format.
- Found on the way: in a slice of 4 million, `mrn` exceeds the dictionary's heap limit. It is then stored as text with a hash index, and `prefix_indexes` has no effect.

## The rehearsal

300 million dossiers on 83 machines, with 40 tariff shards in ranges of 4 and 10 view shards, at 1,500 searches/s.

| run | seconds | p50 ms | p99 ms | `count_by_port` p99 | amendments' p99 |
|---|--:|--:|--:|--:|--:|
| all six mediators | 60, 35 | 18, 17 | 88, 81 | 55, 54 | 99, 86 |
| only the four whose hosts withheld no CPU | 18 | 14 | 39 | 24 | 54 |
| the same, without large fetches | 18 | 13 | 36 | 19 | 56 |
| the four, while a view machine and a hot range's machine are destroyed | 40 | 15 | 48 | 29 | 60 |

`count_by_port` made no call to a source or view node, so its tail had to come from the mediator or the log. Two mediators' hosts withheld 0.7 to 1.2 cores while those used 2 to 2.7, and leaving them out halved the p99 with half again the load on the others.
That confirms the guess of [the runs before](scaling.md#300-million-with-materialized-views). Hedging hides a slow replica, but nothing hides the machine that holds the client's connection. The large fetch costs only 3 ms.

The rehearsal also found four faults:

| fault | fix |
|---|---|
| A ranged shard generated its data on one thread, because the threads divided all ids and not the shard's | They divide its range. 7.5 million dossiers took 300 s before, and 150 s after |
| Two imports of one data set discarded each other's complete shards for 9 minutes, until I stopped one | A complete shard is kept |
| With whole inspections and payments in the view, a page made three calls to each view shard, one for each source's part | One call fetches all parts, also from a filtered view that the search implies |
| The first seconds of every run had a p99 of 350 to 600 ms, on a warm cluster too | That was the driver's own cold code. It now warms itself up |

## The load

Two of 138 shards filled their disks in the last minute of the load. A writer ended its segment once half of the free space was gone, which assumes that a segment is no larger than its spool. With a port's indexes it is larger.
The limit is now a third; that change has not run at this size. I moved a neighbouring shard of each to a second disk and repeated the command, which kept the other 136. The error had not named the shard, and now does.

The sparse views are built from cold sources by 4 KiB reads, about 25 MB/s for each machine, although they touch most pages. Reading ahead when a fetch's ids are that dense is the next step for the build.

A tariff machine with one replica was then lost with its disk. A new one with 8 cores generated the shard again in 233 s, and the two view shards that needed it continued unaided.

## The run

The first traffic on the finished cluster, at 1,500 searches/s. The builds did not yet have the two fixes below.

| run, in order | mediators | seconds | p50 ms | p99 ms | view nodes' CPU ms a search | their disk reads/s |
|---|--:|--:|--:|--:|--:|--:|
| cold | 10 | 20 | 36 | 213 | | |
| next | 10 | 20 | 30 | 118 | 72 | 219,000 |
| without the four whose hosts withheld the most CPU | 6 | 25 | 22 | 74 | 32 | 27,000 |
| the reported run | 6 | 600 | 28 | 92 | 8.5 | 12,000 |

Choosing mediators did not last: in the long run the hosts withheld up to 0.74 cores from the chosen ones, and 0.3 and 0.5 from two log nodes. A later 38 s on all ten had the same p99, 94 ms.

- **Bounds of stored counts.** 83% of a view node's samples were a top-1 without a zone map. I took it for `trader_history`. It was the mediators reading each shard's smallest and largest `_count` field, for the filter of `NOT EXISTS`.
  On 100 million documents that scan passed its 2 s timeout and was repeated, until it happened to finish. Bounds are now read only for declared fields. The rehearsal's 9.5 ms in its first run, against 2.9 later, was probably the same.
- **Dates that no longer follow the identity.** `lodged_at` is out of order by up to 48 hours, which at this size is 3.3 million ids, a whole slice. Its zone map then excludes nothing at a window's edge: the newest 50 of a window took 140 ms in that shard.
  The example now declares an index on it, which a slice builds only if the field is not clustered there. The view of unpaid dossiers lists its indexes to pay for that. Neither has run at this size.
- **`top_value`** is 4% of the searches and 3.5 MB, and its median was 46 to 54 ms. One thread transcodes and compresses a response, and compression is a third of a mediator's samples. No p99 under 50 ms is possible until several threads share a large page.
- **Without views,** the example query is slowest for carriers of rank 32 to 128 (0.6 to 2 s). Their 50 matches are spread over all ids, and the lab lists its 10.7 million failures in rounds of 131,072, one after another. Listing several id ranges at once is the next step.
- **At 4,000/s** the drivers' own send delay had a p99 of 129 ms, and their p99 ranged from 133 to 511 ms, so that run may have measured the drivers.

### Its figures

The cluster has 200 machines, without TLS. Only the tariff's newest range and the views have two replicas. The load took 16 minutes and the views 10 more, apart from [two full disks and a lost machine](#the-load). CPU is that of docfed's processes for each search, amendments and large fetches included.

| role | machines × cores | data, GiB | CPU ms |
|---|--:|--:|--:|
| tariff, in ranges of 4 or 5 shards | 92 × 2 or 3 | 1,770 | 4.4 |
| 30 ports | 24 × 4 | 398 | 0.4 |
| treasury and lab | 11 × 3 | 191 | 0.3 |
| commit log | 3 × 3 | | 0.5 |
| view nodes | 60 × 6 | 2 × 572 | 8.5 |
| mediators | 10 × 6 | 2.5 each | 6.9 |

The main run sent 1,500 searches/s over 4,000 connections for 10 minutes, with 150 amendments and one 82 MB fetch a second. It used the six mediators whose hosts had been quietest. **None of its 901,333 searches missed or was wrong.** 1,400 probes for missing rows and 140 comparisons with the sources covered every class.

| measure | target | measured |
|---|--:|--:|
| searches, p50 | | 28 ms |
| searches, p99 | 50 ms | 92 ms, missed |
| the slowest class, `top_value`, p99 | 200 ms | 136 ms |
| amendments, p99 | 50 ms | 72 ms, missed |
| calls for each search | 15 | 9.3 |
| CPU for each search | 15 ms | 20.9 ms, missed |
| p99 without compression, for 60 s | | 207 ms |
| highest rate at p99 <= 200 ms, held for 60 s | 5,000/s | 3,000/s at 136 ms, missed; 4,000/s had 294 ms and no miss |
| the example query without views, idle, median over 39 carriers | 200 ms | 193 ms; 308 ms the first time; at most 2.7 s |
| a view machine and a machine of the newest range are destroyed | no failed search, worst second 500 ms | none failed, 299 ms |

No machine was more than about half busy in the main run, so the limit is latency. Beside the hosts, the cause is `top_value`: one thread writes and compresses its 3.5 MB, which takes its median to 54 ms.

Two later changes have not run at this size: the views' present indexes, and a fix for needless scans on view nodes. [The journal](#the-run) describes both.

## Afterwards, at 300 million with two replicas and TLS

- The views' present indexes took them to 50,557 MiB a replica and 250 in each mediator, 22% of the sources.
- The 5-minute run had a p99 of 128 ms, worse than the 63 to 102 ms of the earlier layout without TLS. One mediator lost 0.93 cores to its host, and `count_by_port`, which calls no source, had 88 ms. The cost of TLS was not isolated.
- A replica's copy ran at 47 MB/s, with a third of one thread busy, and at 56 MB/s once the traffic had ended. One machine with an emulated delay reaches 137. The cause was not found; the peer's cold disk and the tunnel's window are the suspects. Several files at once is the next thing to try.
- Only one search driver used the mediator that was paused, cut off and destroyed. Its cross-checks afterwards kept waiting for that mediator, and it wrote no report, so what that mediator's clients saw is known only from the large fetches: 8 of 380 missed.
- In the test of four times the machines, the first rate of each cluster met cold mediators: 0.6% of 700/s and 2.7% of 2,800/s were refused. The larger one later refused 0.3% of 3,200/s. All traffic came from one user, whose share of the queue the refusals named.
