# The final measurement

[docs/performance.md](../docs/performance.md) has the figures. This entry has what does not belong in a manual.

## Third measurement: commit f80e69c

3 million dossiers on 16 cores of one virtual machine. Each round ran `baseline`, d0b13f9, f80e69c, the peers and security, on copies of freshly loaded data. No run was repeated or dropped.

| | d0b13f9 | f80e69c | medians |
|---|---|---|--:|
| highest rate at p99 <= 50 ms | 6,573, 7,200, 6,573 | 5,477, 6,573, 5,477 | -17% |
| node CPU ms a search at 1,500/s | 3.10, 2.66, 2.75 | 3.42, 3.19, 3.11 | +16% |
| the same at 4,000/s | 2.23, 2.13, 2.19 | 2.55, 2.41, 2.31 | +10% |
| the same at 6,000/s | 1.79, 1.69, 1.78 | 1.90, 1.81, 1.85 | +4% |
| p50 ms at 1,500/s | 2.6, 2.3, 2.3 | 3.5, 3.3, 3.1 | |
| p99 ms at 6,000/s | 37, 21, 29 | 52, 32, 62 | |
| missed before the first measured run | 27%, 21%, 23% | none | |

**Later work has cost more than 10%, and that is not won back.** Three trials resolve the rate only to 9%, but f80e69c had the higher CPU and p99 in all nine pairs. d0b13f9 had 10 s more traffic first, because it has no warm-up.

The causes are not isolated. The candidates, in the order to try:

- An answer waits for its audit record's sync, which now starts only once the snapshot is known. That fits the 0.9 ms in the median. A comparison with `audit_max_mib: 0` would bound it.
- Each read of a segment calls `getrusage`: 1 to 5% of a node in [earlier profiles](block-checksums.md).
- Any disk read on the machine makes reads verify their blocks twice. In one profile on a busy machine, that was 9% of the mediator and 15% of the tariff node.

The runs with security on found [a fault in the row filter's planner](access-policies.md). The manual's figures for it were taken after the fix, on another machine.

## Second measurement: commit 7548de8

Two virtual machines of about 33 minutes each: one for `baseline`, the peers and security, one for d0b13f9 and 30 million. No run was repeated or dropped. Fixes after 7548de8 were not measured.

### Did later work cost more than 10%?

3 million dossiers on 16 cores, alternating, one driver. d0b13f9 has no warm-up in `cluster up`, so it got 35 s of traffic first instead of 25.

| | d0b13f9 | 7548de8 | medians | round 3 |
|---|---|---|--:|--:|
| highest rate at p99 <= 50 ms | 6,280, 6,280, 7,200 | 6,280, 6,280, 5,233 | 0% | -27% |
| node CPU ms a search at 4,000/s | 2.20, 2.16, 2.14 | 2.28, 2.28, 2.52 | +6% | +18% |
| the same at 6,000/s | 1.82, 1.74, 1.73 | 1.85, 1.86, 1.88 | +7% | +9% |
| p99 ms at 6,000/s | 35, 26, 41 | 35, 40, 100 | | |

Not in the medians. But 7548de8 took more CPU in all six pairs, so a small cost is likely, and round 3 is unexplained: the host withheld only 3 CPU seconds.

### What changed since the first measurement

- **Better.** All three runs at 30 million passed 6,000/s, where two had stayed below 3,000/s without the view of failed inspections. In run 3 that view came late: `count_by_port` still made 0.4 calls a minute after the start. The 10 ms round trip went from a p99 of 94 to 119 to one of 43 to 49.
- **Worse.** Cold starts missed 15%, 36% and 30%, against 9%, 14% and 10%, and a rehearsal on 533e653 missed 25%. The machines differ and the versions did not alternate, so the cause is unknown.
- **Worse.** With security on, p99 at 4,000/s was 5,550, 50 and 267, against 32, 23 and 122. The traffic before the measured period was cut from 35 s to 25 s, and the warm-up does not compile TLS, so this may be the backlog of the start. That was not tested.
- Central PostgreSQL rose from 1,802 to 2,378/s over the rounds, above the earlier 1,689. It chooses its plans again in each run. Its Poisson rate search was omitted: the closed loop bounds it.
- Both docfed versions were slower in round 3 on the first machine (`baseline` 710/s), although the peers just before them were at their fastest.

### Mistakes and omissions

- Trino ran on a third machine, whose setup script adopted a copy of the databases and did not stop that docfed cluster. Its nodes may have run, without traffic and pointed at the same PostgreSQL port, during Trino's 9.1, 9.6 and 9.9/s. Ratios therefore use the earlier 10.4, 10.6 and 10.7.
- On that machine, the rehearsal at 30 million went straight from the cold start to higher rates: p99 34 and 27 at 1,500/s, 35 at 3,000/s, 51 at 4,500/s, and 17% missed at 6,000/s. Disk reads were suspected, so the final runs read the files once after the cold step. The leftover nodes may have contributed too.
- In the same rehearsal, docfed on PostgreSQL had a p99 of 1,465 at 800/s after only 30 s at 160/s.
- Time ran out before docfed on PostgreSQL, the slow lab and the shapes. The manual marks their figures as an earlier build's.
- The plot was drawn from printed summaries, with docfed's offered rates on the x axis.

## First measurement: commits c6e265c and 7d3a64d

### Did later work cost speed?

Commit d0b13f9 ended the speed work, before block checksums and auditing before execution. 3 million dossiers on 16 cores, alternating, one driver. Its third run was dropped for time.

| | d0b13f9 | c6e265c |
|---|---|---|
| highest rate at p99 <= 50 ms | 5,556, 6,086 | 1,500, 6,086, 6,978 |
| node CPU ms a search at 4,000/s | 2.13, 2.33 | 2.54, 2.27, 2.29 |
| the same at 6,000/s | 1.76, 1.82 | 2.09 (24% missed), 1.80, 1.82 |

Runs 2 and 3 show no loss. The 13,000/s that d0b13f9 once reached did not repeat on this host (CPU family 25), for that commit either.
Run 1 of c6e265c refused searches with 10 of 16 cores busy, while the host withheld CPU.

### What repeating found

The first of three cold starts at 30 million built the view of failed inspections, and the other two did not: `count_by_port` made 1.6 calls instead of 0,
and the mediator took 3.6 ms instead of 1.8. A single run would have hidden it. The view's gain lay at the threshold for a build, which beb29a5 changes.

### Method

- The rate search doubled its rate, and a doubled overload disturbs the next trial. `--rate-step` makes the steps small. Even a step of 1.15 was once followed by 8% misses at a lower rate.
- The plot was drawn from the runs' printed summaries, because their JSON reports were not kept.
- Central PostgreSQL ran with 16 and 32 clients alternately, three times each, instead of once with each of the script's client counts.
