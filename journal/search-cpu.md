# The CPU time of a search

## Problem

At 3 million dossiers on 16 cores, docfed held 5,500 to 6,500 searches/s at p99 <= 50 ms, level with [a central OpenSearch](peers.md). The target was twice that peer's rate, about 0.9 ms of CPU a search.
[The manual](../docs/performance.md) has the result.

Unless stated, figures here are µs of CPU a search from one profile before and one after: async-profiler for 10 to 15 s, at 3,500 to 5,500 searches/s on 12 cores.
Other jobs loaded the machine's other 20 cores, and totals moved by up to 25% between equal runs. So each gain is that of the changed methods, not of the total.

## Where the time went

At 4,000 searches/s, with the compilers left out:

| part | µs | |
|---|--:|---|
| amendments, in all nodes | about 700 | 7 ms each. The ports do nothing else |
| mediator: event loops, system calls, wake-ups, the audit sync | about 300 | the write of the answer is 53 |
| mediator: the view's search and fetch | 240 | about 100 of it verifies blocks |
| mediator: JSON | 150 | 700 rows, with the large fetch |
| mediator: parsing, binding and planning | 100 | |
| sources: fetches | 330 | the tariff's is 245, of which about 75 verifies blocks |
| the driver | 320 | |

The floor for this design is near 0.5 ms without amendments: 700 rows at about 115 ns to read and 90 ns to write as JSON, 80 KB through the kernel, about 60 µs of index work, and six thread switches.
The rest is flat. Code that runs once a search is slow for its size: one regular expression on each timestamp takes 6 µs in all. Cold caches are the probable cause; the machine has no hardware counters.

## Changes

| change | before | after |
|---|--:|--:|
| Verified copies of chunks: the view's search and fetch | 240 | 150 |
| The same: the tariff's subquery threads | 270 | 170 to 200 |
| Numbers formatted without branches, strings checked once: ns a row in a loop, three alternating runs | 137, 152, 136 | 97, 100, 102 |
| The same, in the mediator | 140 | 110 |
| `CoarseTimer` instead of a timer for each wait | 26 | 0 |
| `RecentChanges` scans an array of bounds | 12 | under 4 |
| Cached fetch plans; views chosen only if there is a match | 16 | 6 |
| A tenuring threshold of 1 in the mediator: collector threads | 20 | 5 |
| A header residual tested on the page: the view's search under the row filter `status <> 'CLASSIFIED'` | 439 | about 100 |
| The driver reads by words: its check of an answer | 171 | 128 |

Not measured alone: a shared pool for Jackson's buffers (the thread-local one allocated about 25 KB a search, on threads that live for one request), one copy less of each fetch at a source, and 8 interactive slots a core instead of 4.

### The driver was a limit

It had one event loop for every 8 cores, and an answer cost a loop 277 µs. At that cost, two loops are saturated at 7,200 answers a second, close to the earlier highest rates on 16 cores. It now has one for every 4 cores.
Part of the gain over earlier figures is probably this, so the manual's comparisons give the old releases' drivers as many loops.

### Verified copies

[Each read verifies the blocks that it uses](block-checksums.md), because the kernel may read a page from the disk again at any time. A dictionary was thus verified in every subquery.

| option | result |
|---|---|
| Smaller blocks | Not built: a new format, and dictionaries gain nothing |
| A buffer pool | Not built: an indirection in every read |
| A copy of whole segments | Not built: a segment has 256 MB, and a machine with little memory could keep no dictionary |
| A private mapping, copied on write | Not built: Java needs a writable file for it, and the copies lose their huge pages |
| **A verified 2 MiB copy that `mremap` moves over the file's pages** | Chosen. Readers keep their addresses, and test one flag |

A chunk is copied once reads have verified four times its size, so a scan or a merge alone copies nothing. When the budget is full, the oldest copy leaves after 5 minutes, and a chunk that is still read often returns.
A copy is also safer than the file, which can be damaged between a read's verification and its use.

### A heap that doubled inside a pause

Some runs near saturation collapsed for seconds. The mediator's log showed pauses of 0.6, 0.9 and 5.7 s, each of which grew the heap, the last from 3.9 to 7.8 GB.
Starved collector threads missed the pause target, so G1 shrank the young generation tenfold and collected more often. It then took that overhead for a small heap, and `AlwaysPreTouch` touched the growth inside the pause.
The young generation is now fixed, and the heap grows by 1% of its reserve at a time. In the same run afterwards, the heap did not grow, and the longest pause under traffic was 17 ms, apart from one of 82 ms in the first seconds.

### Pacing by the number of waiters

Snapshot reads and audit syncs were at least 1 ms apart. On a quiet machine, 0.3 ms for both took p50 at 1,500/s from 2.97 to 2.33 ms, for 0.13 ms more CPU (single runs).
The interval is now 0.2 ms for each request that shared the last read or sync, up to 2 ms. Below 5,000/s it therefore delays almost nothing.

## Failures and wrong guesses

- **Huge pages** were expected to be half of the copies' gain. This kernel already maps the files with them.
- **Both cursors of the transcoder in local variables**, with a slow path for rare values: 105, 140, 105 ns a row against 97, 100, 102. Removed.
- **Short scheduler slices for the event loops** (`sched_setattr`, 0.1 ms), switched every 10 s: no visible change in p99.
- **A higher weight for the mediator's scheduling group.** Each node has a session, and so a group, of its own. Nice -10 had a p99 of 45 and 532 ms at 7,000 and 8,000/s, against 42 and 79, on a quiet machine before the heap was fixed.
- **The parallel collector** in the mediator missed most searches at 5,000/s. The cause was not examined.
- **Other Zstandard settings** on six real answers: windows of 128 KiB to 1 MiB, hash tables of 2^10 to 2^13 entries and levels 1 to -3 took 1.55 to 1.95 µs a KB, against 1.79. The fastest lost a third of the ratio.
- **gzip's fastest level for rotated audit files** would save about 4 µs a search, and keep a fifth fewer records in the same space.

## The third round

The target was 0.75 ms a search at 7,000/s. **It was missed.** 3 million dossiers on 16 cores shared with the driver, three alternating pairs of runs. The new build has the [document cache](document-cache.md), the [scheduler](admission.md#one-scheduler) and concurrent collection in busy sources and log nodes, beside an hour of other changes. The host withheld CPU time in the second run of the old build and the first of the new one.

| | bcdf811c | da5d61b4 |
|---|---|---|
| 7,000/s: CPU ms a search | 1.56, 1.56, 1.48 | 1.45, 1.46, 1.36 |
| of which the mediator | 0.83, 0.83, 0.82 | 0.83, 0.84, 0.81 |
| sources | 0.62, 0.62, 0.56 | 0.49, 0.50, 0.44 |
| p99 ms | 53, 278, 27 | 86, 44, 22 |
| 10,000/s: p99 ms | misses, misses, 297 | misses, 197, misses |
| 2,000 amendments/s beside 1,500 searches/s for 10 s: p99 ms of searches | 15, 51, 20 | 61, 15, 18 |
| of amendments | 36, 107, 46 | 94, 40, 45 |
| 15 s at 1,500/s from the second second after a restart: p99 ms, without a miss | 302, 124, 21 | 108, 519, 26 |

Only the CPU time differs by more than the spread. In both builds, the step from 1,500 to 7,000/s got 429s or waits of seconds for 3 to 25 s, probably while 37 JVMs compiled.

What stands in the way is a flat profile. Shares of the mediator at 1,500/s, on four busy cores:

| Part | % |
|---|--:|
| JSON, and its copy | 15 |
| the client's socket and HTTP | 14 |
| the search in views | 12 |
| planning and binding | 11 |
| the cache and the fetches | 11 |
| amendments, and applying them to the views | 10 |
| audit | 8 |
| RPC | 8 |

The mediator makes 5.5 context switches a search, and their direct cost is about 5%. So one thread for a light search, prepared plans and a cheaper audit record would each gain 1 to 3% of the whole, and none was built. The 30 ports used 560 ms a second for 150 amendments: 130 in their compilers eight minutes after the start, and about 350 in a fetch, a prepare with its sync, and an apply, each on a thread of its own. The JDK's ahead-of-time cache was not tried again, and the cost of TLS was not measured again.

### Pauses of sources

Under the serial collector, the tariff stopped for 281 ms within four minutes of traffic. Sources and log nodes now use G1, except for small heaps and for partitions that crowd one machine. Its pauses were not measured.

### Slow machines

At 3 billion, the slowest searches waited for machines whose hosts withheld CPU time. Three changes followed, of which none has run at that size:

- A hedge waited five times the mean latency, which the stalls themselves raise. It now waits for the latency that 4% of the shard's calls exceed, and at least 10 ms.
- Calls returned to the slow replica 0.5 s after it lost a hedge. They now stay with the winner.
- `docfed bench --least-busy` chooses among three mediators by outstanding requests and recent latency.

A source also refuses a heavy subquery that would wait for a third of its remaining time, and keeps medium searches off most of its workers. Before, an overload of searches on line items ended in 503 and 504, for other queries too.

## The fourth round

The targets were again 0.75 ms a search at 7,000/s, and 14,000 searches/s, on 16 cores. **Both were missed.** [The manual](../docs/performance.md#3-million-dossiers-on-16-cores) has the comparison with c32f41a6: 1.25 to 1.31 ms against 1.44 to 1.49, and a p99 of 16 to 27 ms against 68 to 107. The third round had reached 1.36 to 1.46 on another host. In each build, the step from 5,500 to 7,000/s was slow for up to three seconds of the warm-up, with misses in two of the old build's runs and one of the new one's.

The highest rate stayed unresolved: the script kept only the last rate's result, which lost the step at 10,000/s. The comparison was not repeated at 30 million dossiers, or with OpenSearch.

### Pairing mediators

Equal runs differ by 5 to 10%, which hides most single changes. So variants ran as the four mediators of one cluster on 32 cores, and shared the traffic round-robin. Each was configured as for 16 cores, was offered 5,500 searches/s, and followed 700 amendments/s. Their threads' CPU time over the same 20 s is in ms a second. The driver was saturated, so requests came in bursts, and in the first two runs some were never sent. Compare only within a run; each is one run.

| Run | Variant | All threads | Carriers | Client loops | Switches/s |
|---|---|--:|--:|--:|--:|
| 1 | before this round | 4,278 | 2,827 | 702 | 16,900 |
| 1 | less work: the first table below, without the direct copy | 3,815 | 2,339 | 705 | 17,200 |
| 1 | the same with `InlineSmallCode=2500` | 3,754 | 2,270 | 702 | 17,200 |
| 1 | with 3 client loops instead of 8 | 3,422 | 2,150 | 517 | 13,400 |
| 2 | less work | 3,714 | 2,305 | 685 | 17,000 |
| 2 | with `TypeProfileLevel=222` | 3,708 | 2,262 | 687 | 16,400 |
| 2 | with the parallel collector | 3,673 | 2,224 | 676 | 17,100 |
| 2 | without compact object headers | 3,745 | 2,311 | 689 | 16,800 |
| 3 | less work | 4,161 | 2,705 | 685 | 16,900 |
| 3 | with `TypeProfileWidth=8` | 4,157 | 2,764 | 688 | 16,700 |
| 3 | with 4 carriers instead of 8 | 3,753 | 2,393 | 643 | 15,000 |
| 3 | with 5 carriers and 2 client loops | 3,517 | 2,381 | 470 | 10,900 |

No JVM option gained 2%. **Fewer threads gained 15%, or about 100 µs for each switch saved.** The third round had put all switches at 5%, from their own frames in a profile, and so did this round at first. Most of the cost is probably the cold caches of the core that wakes, which a profile spreads over all methods.

### Less work

Shares of the mediator's samples in %, from one profile before and one or two after, at 1,300 to 1,400 searches/s on four busy cores. The search in the views did not change, and had 11.4 and 11.7.

| Change | Before | After |
|---|--:|--:|
| Writing documents: generated code for each list of fields, and [cached JSON](document-cache.md#json-of-frequent-documents) | 14.1 | 6.7 |
| The cache's lookups: no lock, and two passes that prefetch a page's slots and entries | 3.4 | 3.1 |
| The same, with JSON copied straight from the ring, which added about 0.7 to the first row | 3.1 | 2.0 |
| Normalizing the filter: guards only for residuals, no sets or maps for single operands | 3.0 | 1.7 |
| Choosing a view; row keys kept in the prepared query | 2.4 | 1.3 |
| The summary and the audit records without Jackson; timestamps, routes and `Accept-Encoding` without patterns | 3.5 | about 1.2 |

The generated code alone took a row of line items from 110 to 85 ns in a loop, and one of payments from 137 to 110 (three alternating runs). 45 ns were expected. About 35 bounds checks remain in a row, and `Unsafe` was not tried.

Planning is now 5% of the mediator, so physical plans with holes for the parameters were not built. A parameter can change a plan's shape, as an empty range does.

### Fewer wake-ups

- **Fewer client loops:** one for every 5 cores instead of 2, and for every 3 with TLS.
- **`PacedEventLoop`** polls at intervals of up to 1 ms, once a loop has over 700 events a second and over 8 requests run. Both conditions are needed: a few clients that each wait for their answer would only be slowed.
- **`CarrierLimit`** samples the scheduler every 2 ms, and keeps its parallelism a little above the number of busy carriers. It raises that after 6 ms in which tasks waited. A fixed number would cap the highest rate and parallel aggregates.

The paced loop and the moving limit were not measured apart from the rest. With all changes, the means of three runs fell from 966 to 778 ms a second for the client loops, from 3,845 to 3,140 for the carriers, and from 30,800 to 25,900 switches a second. That is less than the pairs promised: the mediator gained 14%, against 11% and 15% together. There each mediator coordinated only a quarter of the amendments, and the saturated driver's bursts batched the rest.

Not built:

| Option | Estimated gain, of all nodes' CPU | Why not |
|---|--:|---|
| Event loops as the carriers, so that a search stays on one thread | 3% more | It needs the JDK's internals, and a heavy query would block other connections |
| Starting a handler only once its snapshot has arrived, and sending its answer from the audit thread | 3% | The limit on carriers already turns most of those wake-ups into queued tasks |
| Writing RPC frames from the calling thread | 3% | It races with the closing of the socket, in every node |
| Snapshot reads and audit syncs 4 ms apart instead of 2 | 2% | 3 ms more latency |

### The ports' compilers

Five ports each got a setting, in one cluster with 350 amendments/s. The first group has about 9% more traffic than the second, and the third 8% less. CPU of a group in ms a second, as work + compilers:

| Seconds | No profiling in the first tier | Default | First tier only |
|---|---|---|---|
| 0 to 30 | 182 + 74 | 222 + 101 | 153 + 27 |
| 30 to 60 | 185 + 64 | 193 + 64 | 138 + 16 |
| 60 to 90 | 128 + 35 | 133 + 44 | 119 + 10 |
| 90 to 120 | 113 + 31 | 117 + 39 | 122 + 6 |

The first tier alone would lower a benchmark's figure by up to 0.08 ms, but only because it is taken in the first minutes. It would slow loads, view builds and searches without views for good, so the default stays. The ahead-of-time cache stores no machine code in Java 25, and was not tried again. Compression was not changed.

### What is left

Threads' CPU time at 7,000/s, as µs a search: the mean of 20 s in each of the three runs. The floors are calculated, from the unit costs under [Where the time went](#where-the-time-went), 30 µs for each of an amendment's 25 messages, and 100 µs for each of its six syncs. The last two are assumed.

| Part | c32f41a6 | eb9e1f3f | Floor |
|---|--:|--:|--:|
| mediator: carriers, which search, fetch, write JSON and coordinate amendments | 549 | 449 | 150 |
| mediator: client loops | 138 | 111 | 50 |
| mediator: RPC loops, audit, applying commits, collection | 143 | 144 | 30 |
| tariff: fetches and amendments | 224 | 117 | 50 |
| 30 ports: amendments | 171 | 188 | 35 |
| 30 ports: compilers | 64 | 71 | 0 |
| treasury and lab: amendments | 57 | 66 | 25 |
| commit log | 88 | 98 | 45 |
| all | 1,434 | 1,244 | 385 |

**The nodes that no search calls, apart from the snapshot read, now use 0.42 ms a search,** and with the tariff's and the mediator's share, amendments are about half of all CPU. So 0.75 ms is out of reach unless an amendment, now about 6 ms, costs a third of that. Its cost is [wake-ups of cold processes](group-commit.md), and applying commits lazily does not help as it stands: a prepare waits until its shard has applied the previous commit. At 12,000/s a search cost 0.94 to 1.06 ms, because more work shares each wake-up.

The driver needs 0.24 to 0.30 ms a search on the same cores, so at 14,000/s the nodes could have at most 0.87 ms. Its four event loops would also have been saturated, and it now has one for every 3 cores.

With TLS and the row filter `status <> 'CLASSIFIED'`, one profile had 7% of the mediator in TLS, the search in the views at 21% instead of 13, and planning at 8% instead of 5. The filter's part follows from [its timing guarantees](view-row-filters.md), and was left alone. The total cost of both was not measured again.

### A slow mediator

Three mediators served 400 searches/s on 200,000 dossiers. One shared a core with three busy loops, and all other processes shared three cores of a busy machine. Alternating runs of 15 s, without a miss:

| Choice of mediator | p50 ms | p99 ms |
|---|---|---|
| round-robin | 6.9, 7.6, 5.7 | 346, 104, 68 |
| `--least-busy` | 4.6, 4.7, 3.7 | 59, 41, 37 |

The cluster was still getting faster, which favours the second of each pair. The last pair's factor is 1.8. The option stays off, because the benchmark's clients have no balancer.
