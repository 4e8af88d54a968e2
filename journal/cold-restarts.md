# Restarting nodes under load

## Problem

A restarted node reported ready with no compiled code, and a mediator with no cached views. Each then got its full share of the traffic.
On six machines at 1,500 searches/s, a source restart gave a p99 of 1 to 4 s for 5 to 10 s, and a mediator restart 620 refusals.

## Method

`docfed bench --huge-rate 0 --connections 1000` on 500,000 dossiers, with 2 mediators and 2 replicas of `tariff` and `treasury`, while
`docfed cluster restart` ran. The 40 nodes had 16 cores of a machine whose load average was 50 to 90 from other work. Each row is one run, so only
the large differences mean anything.

| build | searches/s | restarted | failed searches | worst second's p99 |
|---|--:|---|--:|--:|
| before | 1,000 | both `tariff` replicas | 2,408 | refusals for 5 s |
| slow start, 10 s between replicas | 1,000 | the same | 0 | 238 ms |
| before | 1,000 | both mediators | over 12,000 | refusals until the run ended, 22 s later |
| views restored, statements replayed on the query service | 1,000 | the same | 2,534 | refusals for 5 s |
| replay through HTTP, longer drain | 1,500 | the same | 0 of 112,674 | 712 ms |
| the same | 1,500 | four source replicas, the log, both mediators | 0 of 167,492 | 1.1 s |

## Sources

- **Only a ramp.** The calls that warm the replica are then real ones, and each waits for class loading or for its hedge. Not built.
- **Mirrored calls, then a ramp.** Chosen. The cold replica runs copies of real subqueries, a few at a time, and nobody waits for them. They also give
  its latency, which holds the ramp at zero while it is slow.
- **A replay inside the source node.** It would not depend on traffic, but needs a second profile format. Not built.

The client alone cannot fix a rolling restart: the command stopped the warm replica as soon as the cold one was ready. It now restarts the first replica
of every shard before any second one, and leaves 10 s between the two. The slow start and that pause were not measured separately.

## Mediators

- **Replay only, and let the advisor find the views again.** Built, in commit 605cff3, and replaced without being measured against the next option. The advisor then
  sees a small sample at an artificial rate, and builds one view at a time after observing each.
- **Save the view definitions too.** Chosen. The three views were back in 5 to 9 s. Under traffic they had taken 23 s or more.

The wrong guess was that the query service is all that needs compiling. With it warm, the mediator still refused requests for 5 s when its peer
stopped and all connections arrived at once. With the replay sent through a private HTTP listener it refused none, though that run also had a quieter machine (load average 53 against 73). Probably the real response sink and admission ticket
also invalidated code that was compiled for the replay's; that was not profiled.

Two searches and an amendment also failed because a draining mediator closed idle connections just as their client used them. With many connections, a fixed grace
period ends before each has been used once. The drain now goes on while connections are still being closed by answers.

The only mediator of a cluster does not warm up, because its clients would wait longer for it than for a cold one.

## Restarting the whole cluster

At 300 million dossiers, p99 in the first 30 s after a restart was 373 to 1,393 ms, against a target of 200 ms. There were three causes.

**The driver was cold too.** On a warm cluster, a run's first second had a p99 of 635, 733 and 532 ms, and the driver's own send delay was over 300 ms. It now runs its traffic for 3 s against a mock server on loopback. The same second then had 41, 37 and 24 ms, in alternating runs at 250 searches/s.

**The warm-up ended before the other nodes had started.** One mediator completed 11 searches in its 5 s. The time now counts from when at least half of the source nodes and of the view nodes are ready, and a view node reports how long it has been ready, so that a new one gets 15 s.
Waiting for every node would let one dead port delay each restart of a mediator. A fixed number of searches would delay slow machines most. A mediator that restarts alone still takes 5 s.

**The first amendments stalled searches.** Their first two seconds had a p99 of 307 to 672 ms in three local restarts. A mediator loaded 230 classes then, half of them lambdas, on the carrier threads that searches need, and the searches ran code for changed documents for the first time.

| option | result |
|---|---|
| Real commits that change nothing | Not built. They take commit numbers, and would run statements in an owner's database |
| Previews | Not built. They skip the queue, the batch and the outcome |
| **Amendments to a coordinator whose writer discards everything** | Chosen. The mediator then loaded 35 classes when real ones began |
| **Half of the sample searches at a snapshot up to 16 commits old** | Chosen. It needs amendments from the 10 minutes before the restart |
| A scratch store in each source and view node | Not built. Their followers link about 50 classes, for 30 to 40 ms once, and the rest is in background flushes |

With the two chosen changes, those seconds had 122 and 165 ms (one run; they were not measured apart).

Both builds with the warm driver: 300,000 dossiers, 42 nodes on 20 shared cores, an emulated round trip of 3 ms, and 750 searches and 150 amendments a second for 20 s from readiness. No request missed.

| build | load average | ready after, s | sample searches of one mediator | searches' p99 ms | amendments' p99 ms |
|---|---|---|---|---|---|
| before | 37, 100, 70 | 19, 21, 20 | 217, 138, 126 | 446, 1,929, 1,089 | 620, 3,338, 2,036 |
| after | 30, 106, 42 | 27, 34, 32 | 1,698, 672, 1,099 | 132, 467, 182 | 195, 442, 306 |

## View nodes

Their slow start seldom began: the mediators drop a dead view node from their lists before a call to it fails. It now begins when a node reports that it has been ready for under 5 s, unless all its replicas have. A view node also ran up to 1,024 calls at once, among which its compiler threads got almost no CPU. For its first 30 s it now runs three light calls for each core, and queues the others. A permanent limit would let a dozen long scans delay every light call. Neither change was measured, and a shard's only replica still starts cold.

## What is left

The write paths of the log, the sources and the view followers start cold, and so do the audit log, TLS and the PostgreSQL protocol. Views that are still being built when the mediator listens are missing.

## The resulting design

### Failover and hedging

A mediator sends a subquery to the reachable replica with the fewest calls in flight.

- If that replica is unreachable, recovering, overloaded or lacks the snapshot, the call moves to the
  next one. The source is unreachable only when all have failed.
- If nothing at all has come from it for twice the shard's median latency (at least 4 ms), it gets a ping. After
  the same time again in silence, it has stalled, and the call also goes to another replica.
- So does a call that has taken 10 ms, or 5 times the shard's mean latency if that is longer. The slower copy is cancelled.
- Each of these two causes may hedge one call in 20, and none on the bulk lane.
- While many hedges win, calls are [hedged earlier](hedging.md), and without those budgets.
- A replica that failed, stalled or lost to a hedged call is avoided for half a second.

### Slow start

A replica that returns from an outage may have a cold JVM and page cache.

- Each mediator mirrors up to 4 interactive calls at a time to it, and discards the results. This warms the
  replica and measures it while no query waits for it.
- Its share of real calls grows from 0 to full in 20 s. It is 0 while the replica takes more than twice
  the shard's mean latency plus 1 ms, for at most 60 s.
- It takes calls regardless if the other replicas are down, or have 512 more calls in flight.

`docfed cluster restart` leaves 10 s between two replicas of one shard.
