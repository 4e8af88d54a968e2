# Snapshot reads in one round trip

## Problem

Every search starts with a linearizable read of the log. The starting figures for SOFAJRaft on its Bolt transport were 0.94 ms a
read, and 2.9 cores for 1,500 reads and 150 writes a second: 1.9 ms of CPU a search, more than the goal for the whole search.
Apache Ratis was ruled out earlier, because its linearizable reads were stale in 12 of 12 trials.

## Options

1. **Leader leases.** No round trip to followers, but they trust clocks. Not built.
2. **Raft's ReadIndex**, over docfed-rpc instead of Bolt. Client to leader to both followers: two round trips in series,
   three calls, and JRaft's queues in between. `experiments/raft-read-index.patch` has it, against commit 376e76e.
3. **A quorum read by the client.** It asks the leader and one follower in parallel, and accepts the leader's answer if neither has
   seen a later term. Two calls, both answered on the event loop from volatile fields.
4. **Option 3, paced.** A read that had to queue starts at least 1 ms after the previous one.

`CommitLogBenchmark reads`, three runs of each. The three variants ran at the same time on the same 16 cores, because
other work held the machine's load average between 60 and 150. The third run was the most disturbed, and starved processes batch more.

| variant | p50 ms at 1,500/s | cores in 3 nodes | p50 ms at 10,000/s | cores in 3 nodes |
|---|---|---|---|---|
| ReadIndex | 1.68, 1.14, 1.95 | 0.64, 1.02, 0.89 | 1.39, 1.41, 3.15 | 0.92, 1.03, 0.53 |
| quorum read | 0.75, 0.50, 0.70 | 0.25, 0.27, 0.24 | 0.62, 0.59, 2.49 | 0.41, 0.47, 0.19 |
| paced | 1.45, 0.75, 1.24 | 0.21, 0.24, 0.20 | 1.34, 1.29, 3.68 | 0.21, 0.26, 0.14 |

## Choice

Option 4. The quorum read alone takes the nodes' CPU to between a quarter and a half, and the latency to less than half. Pacing saves another 0.2 cores in the nodes and
0.2 in the client at 10,000/s, for 0.7 ms. At 1,500/s it saves almost nothing and costs 0.3 to 0.7 ms, so it is a close call: it stays because the
score is CPU once p99 is under 50 ms. `QuorumReader.MAX_INTERVAL_NANOS = 0` gives option 3. The interval has since been made to [follow the load](search-cpu.md).

The read is correct only if nothing is revealed that a later read could miss. So only leaders answer queries, although a follower
may apply a commit first, and lookups ignore a commit that is in the store but not yet published.

## What went wrong

- The first version had no timer thread: each waiting caller woke every 20 ms to trigger a retry. An election at 10,000
  searches/s would have meant 500,000 wake-ups a second. One timer now retries, and callers sleep.
- JRaft's timer wheels tick every millisecond, so `TicklessTimerFactory` replaces them. Idle, the three nodes use 0.06 to 0.09 cores. The
  original wheels were not measured.
- The stale-read test failed once on a loaded machine: a read finished while two members were meant to be paused. The
  test had not waited for SIGSTOP to take effect, which is the probable cause; the value read was not recorded. It now waits until every thread is stopped, and prints the value.
- JRaft installs a handler for SIGUSR2, which HotSpot uses to suspend threads. That may matter to sampling profilers on a log node.

## The commit log alone

Three log processes and one client on 16 cores of a shared virtual machine (load average about 40), over loopback.
Loads are open loop, after a warm-up. Run `io.docfed.commitlog.raft.CommitLogBenchmark reads writes failover` on the test class path of `docfed-commit-log`.

| load | p50 ms | p99 ms | cores in the 3 nodes |
|---|--:|--:|--:|
| idle | | | 0.06 |
| 1,500 snapshot reads/s | 0.7 | 2.4 | 0.22 |
| 10,000 snapshot reads/s | 1.1 | 2.7 | 0.29 |
| 200 reads and commits/s | 6.8 | 22 | 0.69 |
| 2,000 reads and commits/s, three runs | 5.5, 6.1, 10.6 | 10, 30, 77 | 1.6, 1.3, 1.3 |

| event | time until the log serves again |
|---|---|
| The leader is killed, 10 times | 0.46 to 1.24 s |
| The leader is paused, 10 times | 0.39 to 0.64 s |
| All three nodes start with empty directories | 2.9 s |
