# Admission control

Goals: heavy work must not queue light work; at ten times the sustainable load the useful throughput must hold and the rest get a fast 429; and a leader election of 2 s must fail no query. The last two conflict, because both look like a long queue.

All figures are from `docfed bench` on 200,000 to 300,000 dossiers, on a machine that other work kept at a load average of 30 to 120. They show mechanisms working or failing, and are not performance figures.

## What failed on the way

1. **A fixed limit with 250 ms leases.** A query that held its slot for longer stopped counting, so that a slow source could not fill the lane. Under overload every query is that slow: concurrency grew eightfold, latency reached 5 s at the median, and a 429 took 2.8 s at p99. Completions of such queries were also not counted, so the overload looked like a stall. And the lease capped throughput at slots / 250 ms, so it would not have solved the slow source either.
2. **An adaptive limit that only probed upwards**, and backed off by a fifth. Noise made probes succeed, and the limit sat at 170 to 400 instead of 32.
3. **Leaving the overloaded state after one window without refusals.** The lane shed its backlog, the refused clients took a moment to return, and the lane declared the overload over. At 21,000 offered/s the queue held about 3,700 in every sample, and only 39,000 of 328,000 requests got a 429; 218,000 timed out.
4. **One event loop for 8 cores.** On saturated cores it got half a core and handled 12,000 requests/s, so the rest waited in sockets, ahead of admission: 429s took 8.8 s at p99. A refusal is mostly its two system calls, so there was little to optimize. Half as many loops as cores give refusals a larger share of the processors.
5. **Judging the limit by throughput alone.** On 4 saturated cores, noise took it to 512 or 1,024 slots. The lane's queue was then empty, so nothing was refused and no downward probe ran, while the backlog sat in the virtual thread scheduler: searches, amendments and even metrics took 5 to 7 s. The limit now also halves when the scheduler's queue stays above an eighth of it for a whole window.
6. **Sampling that queue once a window.** Every burst of responses then halved the limit, so a mediator with distant sources refused searches below its capacity. With a 40 ms delay on 6 cores, it answered about 1,700 of 3,500/s, and the version that takes the window's minimum answered all (one run each, 200,000 dossiers).

## The design

- **Overload or stall** is decided by progress: a queue that stands for five 100 ms windows *in which queries finish* is overload. A stall has no completions, and its backlog shrinks afterwards. Those windows must also hold as many completions as there are slots. Before that rule, a test with a paused source once got a 429 for a query that did not need it, at a load average of 180. One completion in each window reproduces such a refusal on a simulated clock.
- **The limit** doubles while throughput grows by 1.4, then halves while it loses less than a fifth. Delay-based limits (CoDel, gradient) were not built: they take a slow source for overload.
- **Leases** remain at 1 s, for queries stuck on a hung source, and are off under overload.
- **On entering overload** the backlog is refused, oldest first. The state ends a second after the last refusal.
- **Slow readers** give up their slot while a chunk is in flight, and keep their memory reserved.

## Results

Cluster on 6 cores. It answered 3,000/s at p99 23 ms.

| Offered | Answered | p99 of answers | p99 of 429s | Amendments: failed, p99 | Normal again after |
|---|---|---|---|---|---|
| 20,000/s, steady | 5,775/s | 307 ms | 212 ms | 0, 413 ms | |
| 1,000 to 20,000/s for 10 s | 5,900 to 7,800/s | 483 ms | 524 ms | 0, 264 ms | 1 s |
| the same, machine busier | 2,400/s at the onset, then 4,400/s or more | 1,516 ms | 619 ms | 0, 1,330 ms | 3 s |

The slowest 429s of a burst are those of its first half second, which wait until the overload is certain. That is the price of failing nothing during an election.

20,000/s is only about 3.5 times what that cluster could answer. A later build was therefore confined to 3 cores, one run each:

| Offered | Answered | p99 of answers | p99 of 429s | Amendments: failed, p99 |
|---|---|---|---|---|
| 2,500/s | all | 49 ms | | 0, 59 ms |
| 4,000/s | all | 58 ms | | 0, 78 ms |
| 20,000/s, steady | 7,080/s | 99 ms | 41 ms | 0, 123 ms |
| 1,000 to 20,000/s for 8 s | | 371 ms | 496 ms | 0, 206 ms |

That is 8 times the highest rate tried that kept p99 under 50 ms, and about 3 times the saturated throughput, which batching raises. Ten times the saturated throughput was not tried, and the peak between 4,000/s and saturation was not located.

Eight readers of 500,000-item dossiers (five without pause, three at 1 MB/s) beside 1,000 searches/s on 16 cores, alternating:

| Pair | Search p99 alone | With the readers | Ratio | Reserved memory |
|---|---|---|---|---|
| 1 | 31.3 ms | 47.0 ms | 1.50 | 10 MB |
| 2 | 23.5 ms | 20.4 ms | 0.87 | 10 MB |
| 3 | refusals | refusals | none: other work starved both runs | 16 MB |

A mediator that is overloaded only because it has just started is the subject of [cold-restarts.md](cold-restarts.md).

## One scheduler

The bulk lane shared its slots in slices of 20 ms, so under overload every query advanced equally slowly and timed out. Three fixes added mechanisms against that: deferral, equal shares among similar timeouts, a check for a standing backlog, and trial runs. [Medium queries](bugs/grouping-overload-times-out-all.md) still timed out, because they stayed below the bulk thresholds, and leases then admitted seven more for each slot.

Those mechanisms are gone. One queue class serves five levels (`Level`), which differ in slots and quantum. A query keeps its slot for a whole quantum, and is refused on entering a level if its predicted delay, the claims before it times the mean turn, exceeds a third of its remaining time. [The manual](../docs/operations.md#overload) has the table. The adaptive limit and the detection of a standing queue remain, for searches and amendments: a predicted delay cannot tell an overload from the backlog of an election.

| Option | Result |
|---|---|
| Strict priority for the least attained service | Not built: under overload new arrivals take all slots, and nothing finishes |
| Demotion by slot time alone | Not built: with a slow source or a cold JVM, every light search would move to two slots |
| A slow query stays interactive while at most four run | In the simulation, four long queries stayed there for good, and a query of 1.5 s took 2.5 s. It now lasts a second at most |
| Every long query queues again after each quantum | 45 of 1,000 queries of 8 s were answered and 131 timed out, at three times the capacity |
| **It keeps its slot if it has no time to wait** | 148 answered, 5 timed out |

Amendments had 1,024 slots, more than most clients have connections, so their queue never formed and they waited inside the sources instead. They now have 128. An adaptive limit was tried first: 2,500 amendments a second on four busy cores then still timed out in the client, probably because noise raised the limit above its 400 connections. A lease lasts 0.1 s instead of 1 s while a node is stalled, so that the smaller lane does not fill with requests for that node.

Two runs on four cores of a machine with a load average near 180 differ. At 1,500 amendments/s, 1,480 committed, 13,362 got 429 and none timed out, while searches had a median of 0.5 s. At 2,000/s with a delay of 2.5 ms on every node, none committed in time, some timed out, and 16 of 1,119 searches missed. Probably each amendment then outlasted its lease, so that the lane admitted all 400 connections. Not tried: expiring leases only while other requests complete quickly.

## A flood of amendments

With 128 slots, a flood kept every node's processors busy, so the searches slowed down or got the 429. `AmendmentLimit` now takes a quarter of the slots away after each 100 ms in which three things hold, down to 8:

- Amendments waited for a slot throughout.
- They arrived at over a third of the queries' rate. So an overload of queries takes no slot from amendments at their usual share.
- The queries' mean turn was over twice its usual value plus 10 ms.

Leases do not expire while every amendment of the last 2 s took over half a second. The first version required a standing queue for that, which expiring leases prevent, and its test passed without it. A run with the mechanism removed showed that.

1.5 million dossiers, 9 nodes and the driver on 4 shared cores, 300 searches and 3,000 amendments a second, one run each:

| Build | Searches: p50, p99 ms | Refused searches | Amendments committed a second |
|---|---|--:|--:|
| before | 134, 993 | 23 | 790 |
| with the limit, soon after a start | 71, 547 | 0 | 310 |
| the same, warmer | 50, 348 | 0 | 790 |

**A fault of that version:** it also learned the usual turn at 8 slots, so the slowed value became the baseline and the limit rose again. It now learns only outside a flood. `AmendmentOverloadTest` runs the lanes on a simulated clock.

## One memory pool

Consumers' limits added up to 1.4 times a mediator's heap. `HeapShare` now lists them, and those that can hold much count in one `MemoryPool` of 7/8 of the heap: requests, evaluation in views, id bitmaps, unflushed changes, earlier versions and pending rows. The pool is static, because the heap is the process's. The sites that derive a number of threads or rows from the heap's size still reserve nothing.

Health checks, metrics, account changes and cancellation need no slot, so they work under overload.
