# The cost of a call between nodes

## Problem

A search of the baseline made 38 calls, and the goal for the whole search is 1.5 ms of CPU. The
library spike had measured 60 us for an unbatched Netty call and 4.7 us at saturation (gRPC: 144 and
37), which chose Netty frames and said that wake-ups, not bytes, are the cost.

All figures here are from a 32-core KVM guest that other jobs kept at a load average of 14 to 130.
CPU times are usable to about 20%; latencies are not, except as a contrast within one run.

## Profile under the real mix

1 million documents, 1,000 searches/s, no cached views. The event loops of the 30 header sources
used 3.0 cores in 21,400 wake-ups a second: about 100 us a call. `perf` on four of them was flat:

| part | share |
|---|--:|
| kernel (13 points of it in `finish_task_switch`) | 32% |
| store and filters | 30% |
| Netty, rpc, codec, wrapper | 15% |
| JVM, interpreter, JDK, libc | the rest |

No method of the transport or the wrapper was above 1.3%. Our reading is that each wake-up runs a
long path once with cold caches, so tuning that path would gain little. Fewer wake-ups would.

## Options

`benchmarks/rpc/RpcBenchmark.java`: 33 server JVMs, Poisson arrivals, rounds of 2, 5 and 18 empty
calls. CPU is microseconds per call, client + servers, for three alternating runs.

| calls/s | client loops | writes | CPU per call | p50 ms |
|--:|--:|---|---|---|
| 37,500 | 4 | at once | 109, 109, 128 | 1.4, 1.5, 2.5 |
| 37,500 | 4 | 0.44 ms tick | 101, 120, 107 | 2.3, 2.9, 2.5 |
| 37,500 | 2 | at once | 99, 93, 84 | 1.8, 1.5, 1.7 |
| 37,500 | 2 | 2 ms tick | 61, 67, 53 | 6.6, 6.4, 11.1 |
| 250,000 | 4 | at once | 42, 23, 39 | 3.3, 8.0, 3.1 |
| 250,000 | 4 | 1 ms tick | 27, 23, 24 | 4.0, 4.1, 3.9 |

- "At once" already coalesces whatever queues while the loop is busy. That alone takes a call from
  110 to about 40 us as the load grows, but only by saturating the loop.
- A tick shorter than the gap between calls to one peer gains nothing and costs latency.
- A long tick at a low rate saves a third of the CPU and quadruples the latency, when cores are idle
  anyway.

So the tick follows the rate: none below 20,000 calls/s, and 2 ms at 120,000. Only calls to sources
are paced. The gain was not measured on the real mix.

## Failures

- **A backlog that never cleared.** Some runs at 200,000 calls/s and above had a p50 of 4 to 11 s.
  Calls in flight were in Netty's `IntObjectHashMap`, where consecutive ids form one probe run and
  each removal scans it. It is a `HashMap` now. The repeat ran at a load average of 95 and still had
  backlogs of seconds, so it does not show whether that was the only cause.
- **A connection that never opened.** With a shared outbox, `connect` could run before the channel's
  registration. It appeared as a peer that was silent for 2 s.
- **Idle timers.** With a 50 ms tick on each long poll, idle sources spent 0.12 cores on their loops (1,100 wake-ups/s).
  The tick is 200 ms now, and a call near its deadline gets its own timer.

## TLS

Six servers, 2,000-byte responses, 37,500 calls/s, six runs each:

| | CPU us per call, both ends |
|---|---|
| none | 34 to 44 |
| JDK TLS 1.3 | 51 to 64 |
| BoringSSL through netty-tcnative | 41 to 61 |

The native library's gain is within the noise, so the JDK's provider stays.

## No hand-off at the source

Running a subquery on the event loop saves two wake-ups, but one scan would delay every light call
behind it. Estimating the cost from the subquery needs a model of each store, and misses page
faults. The scheduler measures instead: a shape whose moving average is under 0.5 ms runs on the
loop with a 2 ms deadline, and runs again on a worker if it overruns. In the profile above, the
header sources spent 2.96 cores on their loops and 0.07 on workers; the two large item sources spent
0.27 and 0.80. Always using a worker was not measured.

## Ticks on the real mix

One warm cluster (3 million dossiers, no views, 1,000 searches/s offered, 41 calls each) changed its tick every half second, 30 times each. Node CPU, ms a search, with a standard error of 0.2 for the totals:

| Tick | Ports | All nodes |
|---|--:|--:|
| none | 3.49 | 7.51 |
| 1 ms | 3.43 | 7.53 |
| 2 ms | 3.29 | 7.32 |

The gain is at most 6% of the ports. The machine's load average was 60, so calls were already queueing, and an idle machine should gain more.
The guess that wake-ups were the main cost was wrong: the kernel was 8 to 11% of a port, and code that had not been optimized was most of the rest ([many-jvms.md](many-jvms.md)).

The tick now follows the rate to each peer as well as the total, since 140 shards at the same total rate would have nothing to batch.

## The roofline of a call

A search without views makes 39 calls, 35 of them to ports. For 5 ms a search, a call may cost about 60 µs at both ends together.

| Part | Floor, µs | From |
|---|--:|---|
| An empty call, both ends, many to a system call | 23 to 27 | the table above, at 250,000 calls/s |
| The same at 37,500 calls/s to 33 processes | 53 to 67 | the table above, with a 2 ms tick |
| A port's subquery with warm caches | 6 to 50 | `ReadBenchmark` |
| A port's whole call in the cluster | about 100, measured | 3.5 cores for 35,000 calls/s, at a load average of 130. All sources averaged 300 before |

So at 1,500 searches/s the transport alone is near the budget, and the profile of the rest is flat: no method above 3%, and 10% in checksums and copies. Each of 30 processes runs its own copy of the code through caches that the others have emptied.
What remains is fewer calls, or several partitions in one process.

## The resulting design

### Connections between nodes

Nodes exchange length-prefixed frames over TCP, with one connection for interactive calls and one for
bulk data.

| property | value |
|---|---|
| authentication | Both sides prove that they know the cluster secret (HMAC-SHA-256 over fresh nonces and the server's name), also on loopback. |
| encryption | Mutual TLS 1.3 when the cluster file has a `tls` section, which it must off loopback unless it says `tls: false`. A server's certificate must name its host. |
| failure detection | A ping after 200 to 400 ms of silence, only while calls are in flight. The peer is unreachable after 1 to 1.2 s (3.6 s on the bulk lane), or up to four times that when the load average exceeds the core count. |
| largest message | 32 MiB, and 64 bytes before authentication |
| waiting for one peer | 16,384 calls or 64 MiB on each connection, then `OVERLOADED` |
| batching | Above 10,000 calls/s and 300 for each node, a mediator writes interactive calls to sources at fixed ticks, which grow to 2 ms at 30,000 and 1,200. |
| compression | Between machines, responses of 8 KiB or more are compressed with Zstandard. `-Ddocfed.rpc.compression=off` or `on` in the caller's JVM options overrides that. |
| bulk window | Toward another machine within 8 ms, a bulk connection has at most 200 to 400 KiB in flight, so that small messages never wait behind more. Linux only. |
| streams | at most 2 MiB ahead of the reader |

Every call carries the id of its query. A node logs that id with any internal error, and with any
subquery that takes more than a second.

### Threads of a source node

| subquery | runs on |
|---|---|
| embedded store, and recent subqueries of its shape took under 0.5 ms | the event loop that read it, for at most 2 ms and half of that loop's time |
| PostgreSQL, and its statement takes under 4 ms | one thread, in a batch with those that arrive meanwhile |
| any other interactive subquery | one of 24 workers |
| bulk lane, or a shape that takes over 50 ms | separate workers, at least two: three for every four cores, or one for an external database |

Each pool queues at most 4,096 subqueries, and then answers `OVERLOADED`. Cancellation, a passed
deadline and a closed connection all end the deadline that the store checks while it works.
