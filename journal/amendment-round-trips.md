# An amendment's round trips

## Problem

At 300 million dossiers, on machines with a round trip of 2.5 to 3 ms, an amendment took 34 to 41 ms at p50 and 98 to 143 ms at p99. A search with four rounds took 17 ms. The target is a p99 of 50 ms.

The driver was not the cause. It computes an amendment from the generator, and reads nothing before it sends one. The code showed that every step waited for the one before:

| step | before | now |
|---|---|---|
| client | 1 | 1 |
| audit record | 1 fsync | overlaps the snapshot |
| snapshot and epoch. A read never joins the one in flight | 1 to 2 | 1 to 2 |
| the port's name, from a view, for a dossier that the mediator has not amended | 1 | overlaps the snapshot |
| header | 1 | overlaps the snapshot, or the prepare |
| items | 1 | overlaps the snapshot |
| a move's other items | 1 | overlaps the header |
| prepare, at 2 to 4 shards | 1 and an fsync | the same |
| wait for the log's next burst | 0 to 10 ms | none up to 300 commits/s |
| commit | 2 and an fsync | the same |
| a contended dossier: forward, and the owner's own snapshot | 2 to 3 more | 1 more |
| a create whose mediator's bound on unused ids had expired, about a fifth of them with 8 mediators | the view, then all 30 ports | the bound is refreshed before it expires |

## Changes

**Read at the last known snapshot.** The reads start with the request, at the newest snapshot that the mediator has seen. The fresh snapshot lists the ids of its last commits, so it shows whether the document changed in between. If it did, the rows are read again.
Nothing is refused or prepared before that check. The early calls are memoized futures, which the unchanged code path awaits in its usual order, so a failing source costs one timeout and errors keep their precedence.

**Forward with the last known epoch.** An older epoch can only fence more. The first mediator reads the fresh one meanwhile, and runs the request itself if the owner's copy was fenced. Reading the epoch only then would be wrong: a status query in between would no longer abort the attempt.

**Prepare from the view's header.** The call that locates the port returns the whole header, and the prepare starts from it while the port is asked. The commit, or a refusal, follows only if the port returns the same row.

**Pace the log by its rate.** The 10 ms interval began whenever two proposals waited, and then sustained itself at 150/s. It now grows from 0 at 300/s to 10 ms at 500/s.

## Measured

All 42 nodes ran on a shared machine: 300,000 dossiers, 4 mediators, 2 view nodes. Its kernel has no `netem`, so a small program delayed all packets through a TUN device in a private network namespace.
A round trip of 20 ms makes the rounds countable despite a load average of 50 to 80. Alternating runs at 20 amendments/s, p50 in ms:

| build | amendments | searches |
|---|---|---|
| before | 186, 193, 178 | 82, 90, 88 |
| early reads, forwarding and the bound's refresh, which were not measured apart | 138, 143, 135 | 82, 81, 82 |
| and the prepare from the view's header | 119, 124, 113 | 84, 89, 82 |

The pacing alone, at a round trip of 3 ms and 150 amendments/s, with a load average of 35 to 50:

| pacing | p50 ms | p99 ms | log nodes' CPU ms an amendment |
|---|---|---|---|
| while proposals overlap | 29.0, 29.1, 29.1 | 51, 58, 54 | 4.9, 4.9, 5.1 |
| by rate | 22.3, 23.0, 22.6 | 41, 41, 55 | 5.2, 5.6, 5.6 |

So 6 ms cost a tenth more CPU in the log at that rate. That CPU includes the log's share of 20 searches/s and its compilers.

On 90 real machines with 300 million dossiers, before the prepare from the view's header, amendments had a p50 of 20 ms and a p99 of 54 ms, beside searches at 13.6 and 39 ms (one run).

## Not built

- **Trusting the view's header.** It would save the port's read, a sixth of a port's CPU. But a defect in a view would then be written into a source for good, where today it costs a wrong answer until the view is rebuilt.
- **Preparing before the snapshot arrives.** The snapshot and the reads take about the same time, so it gains a fraction of a round, and a changed document would leave a useless intent.
- **Committing beside the prepare.** An unreachable source must refuse the amendment, and a commit cannot be withdrawn.

## What is left

A conflict between two mediators repeats everything from the snapshot on, which nearly doubles the latency. By estimate, 0.5 to 1% of the amendments meet another one on their dossier at 150 to 200/s, so the p99 lies at the edge of that case.
