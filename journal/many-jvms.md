# 37 JVMs on one machine

## Problem

For the first 30 to 45 s of traffic, a cluster on 16 cores answered a third of 1,500 searches/s. Per-thread CPU times showed why: each port's optimizing compiler had used 17 to 20 s, against 5 s of work.
All figures here are single runs on a machine that other jobs also loaded.

## The compiler

CPU seconds over all 33 sources, in the first 32 s of traffic:

| setting | compilers | effect |
|---|--:|---|
| defaults | about 600 (over 65 s; extrapolated from three nodes) | |
| first tier only | 21 | A 500,000-item fetch takes 4.8 s instead of 0.6 s, for good |
| thresholds of the optimizing tier raised 20 times | 90 | Loops over rows are still optimized within seconds |

The thresholds are raised 20 to 30 times, for the partitions only, and only on a machine with more nodes than cores: the few sources that every search calls need optimized code early. At 12 times, the ports' compilers took 310 s over 110 s. The first tier alone remains for machines with more than 8 nodes a core, where it halves the demo's start.

## Pauses of seconds in the mediator

A profile during a 3 s stall showed collector threads in the kernel, zeroing pages. The first touch of guest memory is slow in these virtual machines, and G1 was copying survivors into regions that it had just committed.
The heap is now touched at start, the young generation is capped within it, and it never shrinks.

## A source that fell behind stayed behind

At 4,000 searches/s, the largest source spent 55% of its time in futex calls. Each request that waited for a commit had a virtual thread on one monitor, and each applied commit woke all of them, which slowed the thread that applied commits.
`CommitWaiters` releases them in order from one thread. With this and the heap change together, the same rate had p99 of 29 to 49 ms in most seconds, where three quarters of the searches had been refused.

## JSON

Writing answers was 12.4% of the mediator's samples. Copying keys and strings a word at a time, from a transcoder prepared for each field list, made it 8.0%.

## Huge pages

Transparent huge pages are on for the heaps, on the argument that a woken process has a cold TLB. The shared machine was too noisy to measure their gain alone.

## The raised thresholds were wrong without views

Without views, every search calls all ports, and a call cost the sources 300 µs on average. A port's profile was flat, and 20 to 39% of it was the compiler, six minutes after the start.
With raised thresholds, the call path stays in the first tier's profiling code for 150,000 calls, and its rarer methods much longer.

Twenty ports of one cluster got five settings in turn, so all shared the same traffic (500 searches/s) and the same load average of 100 to 200. CPU of one port:

| Setting | Compilers, s in total | Other work after 40 s, ms/s | After 180 s |
|---|--:|--:|--:|
| Raised thresholds | 3.6 | 82 | 193 |
| Default thresholds | 11.7 | 61 | 77 |
| **Default thresholds, less inlining** | 6.3 | 61 | 83 |
| The same, with still less inlining and no loop optimizations | 5.3 | 67 | 94 |
| First tier only | 0.9 | 52 | 144 |

Compare only within a column: the machine's load, and with it the work done, changed between them.

A second such run found nothing in Netty's pooled allocator (102 against 104 ms/s) or a 4 MiB young generation (103). Thresholds a third of the default gained 10 to 20% in the first minute only.

Reading segments through a `ByteBuffer` instead of a `MemorySegment` made four port subqueries 1.4 to 5 times faster in profiling code. Optimized code showed no difference above the noise, and `Unsafe` gained nothing more.

## The ahead-of-time cache

One port recorded a cache under real traffic (`-XX:AOTCacheOutput`, 53 MB, no measurable cost until it exits). Ten ports then started with it, and ten without:

| | Without | With |
|---|--:|--:|
| CPU until ready, s (one node each) | 3.8 | 3.0 |
| Work in the first 25 s of traffic, ms/s | 107 | 73 |
| Work from 40 to 55 s | 122 | 113 |
| Compilers, s in total | 5.7 | 5.1 |

Java 25 stores profiles but no machine code, so nearly all compilation remains. The cache needs a training run with traffic for each build, so it cannot help a first start. It is an option for restarts, and not the default.
