# Concurrent large fetches made a healthy source unreachable

`core/large-fetches-make-source-unreachable`

**Found by** `ResponseMemoryTest` in a CI run on 32 loaded cores.

**How it showed.** 100 clients each fetched 3.6 MB from each of four sources. In 3 of 18 runs, some got 503 `SOURCE_UNREACHABLE`. The mediator logged "no answer for 4800 ms", and reconnected within 200 ms. No node ran out of memory, and no single GC pause came near the timeout.

**Cause.** The source's event loop was busy but sent nothing:

- It copied responses until its task queue was empty, and the workers kept refilling that. Once the socket's buffer is full, Netty writes again only after the next poll.
- It decoded all requests of one read before it flushed anything or reached the ping behind them.
- 24 or more workers built results of megabytes in a young generation of 32 MiB. Consecutive collections slowed both loops.

**Fix.** While its channel is unwritable, `ServerConnection` lets the event loop poll after each response. It sends a pong every 200 ms while requests remain to be decoded. An embedded store builds at most two results beyond 1 MiB at a time.

**Attempts.** At load averages of 60 to 190, which extend the timeout to at most 4.8 s:

| Change | Failed runs | Longest inactivity |
|---|---|---|
| Only the limit of two | 1 of 12 | 4.8 s |
| Only the pongs | 0 of 1 | 2.6 s |
| Pongs and a young generation of 128 MiB | 0 of 1 | 3.4 s |
| Pongs and the limit | 0 of 2 | 2.0 s |
| Pongs and polling | 0 of 4 | 2.4 s |
| All three | 0 of 24 | 0.8 s |

**Test.** `ServerConnectionTest` and the embedded store's `LargeValuesTest.onlyFetchesWithLargeResultsNeedAPermit`, which failed without the fix.

**Cost.** Beyond their first MiB, the fetches of one embedded store use at most two cores, also for a view's build. Throughput was not measured. The limit applies between documents, so not within one large document, and not to other stores.
