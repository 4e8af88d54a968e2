# Where the time goes at 3 billion dossiers

## The question

[The model](scale-model.md) reproduces the CPU of a search at full size, but its p99 is a third of the real one. Which waits make up the other 60 ms: links, disks, hosts that withhold CPU, or the slowest of many shards? One machine has none of those, so only the full size can say.

## Method

- Each answer's `stats.waits_ms` has the time that its query waited for each cause. `docfed bench --trace` records that beside the client's latency, and `docfed bench breakdown` averages it for the typical and the slowest searches.
- Each machine records its CPU, disk and network counters once a second. `benchmarks/hosts/summarize.py` divides its cores' time, and takes the time of its last segment as the end of its part in a load or a build.

## The run

200 machines with 752 cores, and nine more for drivers. The layout is [the manual's](../docs/scaling.md#3-billion-dossiers). The load ran dbedbca4, and all the rest 1207164f. Each row is one run. All of it took 533 core-hours, so the searches ran for 90 s and not ten minutes.

"Stolen" is time that a host withheld from its virtual machine. "Kernel" is CPU outside docfed's processes, mostly the network's tunnel. Shares are of the cores' time, up to the 90% mark.

| Phase | Took | Limit | Half | 90% | Last | Computing | Kernel | Stolen | Disk wait | Idle | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Load, 127 source machines | 2,240 s | 105 s | 560 s | 850 s | 1,424 s; one never | 57% | 3% | 4% | 0% | 36%, having finished | Slower machines: the last four lost 22 to 34% to their hosts. One also restarted its shards |
| View build, 60 view nodes and 10 mediators | 762 s | 105 s | 542 s | 617 s | 762 s | 40% of the view nodes | 5% | 10% | 0% | 46%, waiting for the ports | A slower machine (45% stolen) took 234 s for one slice, while its idle peer waited to copy it |
| Searches at 1,500/s | p50 23 ms, p99 207 ms | 9 and 13 ms | 23 ms | 70 ms | 292 ms, the slowest 1% | 17% of the mediators, 2% of the rest | 5% | 9% | under 1% | 82% | A slower machine: one mediator lost 3 of its 6 cores, and had 85% of the slowest 1% |
| Searches at 5,000/s | p50 32 ms, p99 192 ms | the same | 32 ms | 84 ms | 250 ms | 38% and 5% | 7% | 10% | 1% | 75% | The same, but another mediator: 54% |

How the limits were counted:

- **Load and build.** Each machine writes about 19.5 GiB, and the fastest 20 s that I saw on a disk wrote 199 MB/s. A view node's 14 GB from the network take 88 s. With today's code and no idle core, the load would take 490 s and the build 245 s.
- **A search.** Three round trips of 2 ms (client, view, fetch), 72 KB at 160 MB/s, and the model's 2.3 ms of CPU. The fastest 1% of `count_by_port`, two round trips, took 4.0 ms. The p99's limit is a `top_value` page: 4.3 ms on the link, and an assumed 3 ms of CPU on several threads.

### Within a search

Means in ms, at 1,500/s over all ten mediators, and in brackets at 5,000/s.

| | typical (p45 to p55) | p85 to p95 | slowest 1% |
|---|--:|--:|--:|
| latency | 22.9 (32.0) | 69.9 (84.3) | 292 (250) |
| in the driver, before sending | 0.7 (2.1) | 2.0 (6.7) | 1 (16) |
| in transit and decompressing | 6.3 (10.2) | 17.0 (27.8) | 68 (78) |
| waiting in the mediator's queue | 0.2 (0.3) | 0.6 (1.5) | 8 (12) |
| waiting for the commit log | 1.8 (4.5) | 6.3 (10.2) | 39 (34) |
| waiting for view nodes | 5.0 (5.7) | 20.9 (16.7) | 55 (35) |
| waiting for sources | 6.8 (6.9) | 18.5 (16.0) | 73 (50) |
| computing and writing in the mediator | 2.1 (2.2) | 4.8 (5.4) | 47 (25) |

A mediator's p99 follows what its host withholds:

| Cores stolen, of 6 | 0.1 to 0.3 (six mediators) | 1.1 to 1.2 (two) | 1.9 | 3.0 |
|---|--:|--:|--:|--:|
| p50 ms | 18 to 20 | 25, 28 | 34 | 70 |
| p99 ms | 81 to 88 | 116, 157 | 166 | 407 |

Between the five quietest mediators and drivers, p50 is 16.7 ms and p99 78 ms. Their slowest 1% waits 58 ms for view nodes and 33 ms for sources, mostly for the newest shards. All four replicas of the two newest view shards lost 1.2 to 1.5 cores, and the two of the busiest tariff shard 1.6 and 1.2 of 3, so a hedged call had no quiet replica to go to. Leaving out the worst mediator gave 104 ms for 40 s, during which two others became slow.

The model's p99 is therefore too low because it has no withheld CPU. Disks and links are not the cause: no role waited for a disk for more than 1% of its time, and a mediator sent 12 MB/s.

### Pushing further

| Traffic | Result |
|---|---|
| The first 30 s, with 1% of a view not yet built | p50 42 ms and p99 390 to 450 ms on the eight drivers, with no miss. The 4 million uncovered ids raised a search from 6 calls to 21 to 32 |
| 5,000/s, 30 s | No miss. 11.8 ms of CPU a search, against 18.3 at 1,500/s |
| 9,000/s, 15 s | p50 55 ms, p99 544 ms, no miss, 9.6 ms of CPU. The mediators were 22% idle. Amendments at 900/s queued: p50 590 ms, p99 2.9 s |
| `--mix other` at 500/s, 15 s | **Collapses.** Two shapes filter on line items, which only the tariff can do, and saturate its newest shards. 16% of all searches missed, in nine of the ten shapes, with 503 and 504 and never 429 |

The document cache had 45% hits after three minutes. `top_value` has a median of 29 ms, against 54 before, and no longer sets the p99. A mediator's samples are 32% compression, 24% JSON and 13% its own view. On view nodes, verifying blocks' checksums takes 24% (the newest shard) to 55% (an old one), page faults included. A lookup still makes 17 calls.

### Faults of the load

The count of staged fragments fell five times, so shards were generated again from their start. The slowest machine did that with a shard that was three quarters done, and would never have finished. The importer restarts a shard when its node is unreachable, which is after 3.6 s of silence; its log was not kept, so that cause is inferred.

I then replaced the three slowest machines. Two of them had finished seconds earlier, which I had not checked again. The repeated command noticed their empty disks, kept the other 134 shards, and committed after 603 s.

## What stands in the way

In the order of their measured share:

1. **A slow mediator holds its clients' requests** (p99 207 ms against 81 to 88). Clients or a balancer must send each request to the least busy one.
2. **Slow replicas of the newest shards** (78 ms against a limit of 13). They need earlier hedging, a choice of replica by recent latency, or a third replica. The hosts' share cannot be removed on these machines.
3. **Sources do not shed work by cost,** so two heavy shapes make the others miss.
4. **Round trips:** 20 of the typical search's 23 ms are transit and waiting.
5. **The load and the build wait for their slowest machine.** A shard should resume at its last segment, and an idle view replica should repeat its peer's slow slice.
