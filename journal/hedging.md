# Hedging when both replicas stall

## Problem

At [3 billion dossiers](where-time-goes.md), the slowest 1% of searches waited for shards whose two replicas both lost a third of their CPU to their hosts. A call was [hedged](cold-restarts.md#failover-and-hedging) after four median latencies of silence, or after the latency that 4% of calls exceed. Each cause had a budget of one call in 20. With stalls for a third of the time, both budgets were spent, and the stalls themselves raised the second delay.

## Measurement

`benchmarks/rpc/WithheldCpuBenchmark.java` calls a shard 200 times a second. A call takes 3 to 5 ms, and one in 20 takes 25 ms. A replica stalls for 35% of the time, for 20 ms on average. The figures are the short calls' latency in ms, from one run of 30 s each, all at once on 4 cores.

| Replicas | Build | p50 | p90 | p99 | p99.8 | Calls sent for one |
|---|---|--:|--:|--:|--:|--:|
| two quiet | before | 4.7 | 5.9 | 8.5 | 11 | 1.01 |
| | eager | 4.7 | 5.9 | 7.9 | 11 | 1.02 |
| one, which stalls: no hedging | | 5.8 | 40 | 93 | 131 | 1.00 |
| one stalls, one is quiet | before | 4.7 | 6.0 | 8.7 | 22 | 1.02 |
| | eager | 4.7 | 6.0 | 9.2 | 29 | 1.02 |
| both event loops stall | before | 5.6 | 30 | 59 | 82 | 1.11 |
| | eager | 5.6 | 17 | 46 | 67 | 1.31 |
| only the workers of both stall | before | 5.6 | 31 | 61 | 75 | 1.05 |
| | eager | 5.5 | 16 | 46 | 78 | 1.27 |

An earlier run beside a test suite on the same cores had a p99 of 63 to 104 ms in every row, and showed nothing.

## Decisions

| Option | Verdict |
|---|---|
| Choose the replica by its recent latency | Not built. Calls already stay with the last winner of a hedge, and with one quiet replica that gives the p99 of two quiet ones. When both stall at random, the past does not predict the next stall |
| A larger fixed budget | Not built. Under overload it would duplicate the calls that are long in themselves |
| **Hedge at 1.5 median latencies, without a ping or a budget, while 30% of recent hedges win** | Chosen, as `EagerHedging`. A hedge of a long or a queued call loses to the first attempt, which ends the mode |

**The roofline** with two replicas is near: both are stalled for 12% of the time, for 10 ms on average, so even sending every call to both would give a p99 of about 30 ms (calculated). The hedge's delay is most of the rest. Only a third replica lowers that floor, to about 15 ms. The gain on real machines was not measured.
