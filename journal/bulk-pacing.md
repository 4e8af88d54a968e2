# Bulk transfers and stalls

## A bulk transfer on a shared link

An 82 MB fetch filled a mediator's link for half of every second, and searches waited in the same queue.

| Option | Result |
|---|---|
| A token bucket, or `SO_MAX_PACING_RATE` | Not built. It needs the link's speed, which a virtual NIC does not report, and it slows a replica copy on an idle link. |
| Pause after each chunk for as long as it took | Not built. It halves the rate of a distant client, whose bottleneck nobody shares. |
| `TCP_NOTSENT_LOWAT` | Not built. It bounds unsent bytes, but the queue consists of sent ones. |
| **Bound the bytes in flight with `SO_SNDBUF`** | Chosen. The queue is at most one window, and the transfer yields when it grows. |

`benchmarks/rpc/bulk-link.sh`: two streams and 20 KB calls over a 1 Gbit/s link with a 50 ms queue, three runs each, old and new at the same time. The load average was about 100, and the third run of each row was starved of CPU.

| | Calls' p50 ms | p99 ms | Bulk MB/s |
|---|---|---|---|
| CUBIC, before | 6.0, 6.6, 15.2 | 20, 25, 87 | 116, 109, 41 |
| CUBIC, after | 2.3, 2.4, 13.8 | 13, 18, 77 | 94, 81, 24 |
| BBR, before | 3.7, 4.9, 15.7 | 22, 24, 101 | 111, 106, 33 |
| BBR, after | 2.0, 2.4, 5.1 | 13, 23, 124 | 91, 74, 25 |

The bound is for each connection, so ten large answers at once can still queue ten windows. Compression makes each of them a fifth as long.

## A machine that stalls for 150 ms

A call was hedged after 5 times the shard's mean latency, within a budget of one call in 20. Long subqueries raise that mean and use up the budget, so a stall found neither a short delay nor a hedge.
A delay at the 95th percentile has the same fault when over 5% of the calls are long.

A ping separates the two: a running node answers it whatever its subqueries take. After twice the median latency in silence the client pings, and after as long again it hedges from a budget of its own, and avoids the replica.

`benchmarks/rpc/HedgeBenchmark.java`: 88% of the calls take 3 ms and the others 80 ms, and one of two replicas stalls each second. Short calls, three runs each, at a load average of 140:

| | p99 ms | p99.9 ms |
|---|---|---|
| Before | 81, 86, 87 | 154, 155, 154 |
| After | 11, 12, 23 | 28, 28, 59 |

Nothing hides a stall of the mediator's own machine, or of a shard with one replica.
