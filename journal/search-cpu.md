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
