# The final measurement

[docs/performance.md](../docs/performance.md) has the figures. This entry has what does not belong in a manual.

## Fifth measurement: a cheaper search

[The changes](search-cpu.md) have their own entry. No run was repeated or dropped.

### 3 million: a contended host

Commit 2ba94772. In each round, all four systems started and warmed up together for 140 to 159 s, and were then measured one at a time: `baseline` and 376e76e on cores 16-31, the new build and OpenSearch on cores 0-15.
The virtual CPUs waited 529, 1,115 and 1,340 s for the host, in rounds of about 10,400 CPU seconds. An earlier quiet run had waited 1 s in 2,500. So the highest rates are again unresolved, and there was no time to repeat the rounds.

- Each search for docfed's highest rate began near the previous round's result, so the disturbed rounds drove it down, to rates that OpenSearch was never offered. The two columns in the manual do not compare like rates.
- The first two rounds reached a time limit before OpenSearch's third trial.
- Besides the misses in the manual, docfed missed 0.4% at 7,826/s in round 1, and 0.3 and 0.4% at 5,047 and 5,400/s in round 2.
- 376e76e at 6,000/s for 60 s had a p99 of 88 ms, 134 ms and 28% missed, with 1.77, 1.75 and 2.38 ms of CPU.
- On the quiet host, 4439da3b had a p99 of 23, 27, 47 and 108 ms at 6,000 to 9,000/s in steps of 1,000, for 9 s each, while another cluster used the other 16 cores. Alone, with 256 slots and a higher scheduling weight, it had 19, 20, 55 and 30. These were single runs without compared samples.

### 30 million: a stall in every second trial

Commit 5f67aeee. Each round ran the new build, `--security off`, 376e76e and `--security on`, in that order, each with new processes. The amendments of earlier rounds stayed in the data.
The host withheld 76 s of CPU during the new build's third round, against 10 and 11 s in the others.

10,000/s missed the bound, so the search went on to 8,696/s. That lower rate was worse in all three rounds: p99 345 ms, 527 ms and 1.3% missed, although its p50 was lower. No collector log was kept.
The first guess was the mediator's heap. Three later runs at 3 million, with 1,200 amendments/s on overloaded cores, showed something else: the tariff node filled its 2 GiB heap after 235 to 422 s,
and the serial collector stopped it for 0.6, 0.8 and 1.0 s to free all but 300 MB. Rates that were held for 6 to 15 s never ran long enough to meet that pause. It is the probable cause; a concurrent collector for busy sources has not been tried.

After the change to `--mix other`, every second had about the same p99. So the miss is the cost of those shapes, 6.4 to 8.3 ms of CPU each, and not of cold code.

## The manual's figures at bf079f45

The [customs benchmark](../docs/benchmark.md) on one machine, with its amendments and large fetches, over 4,000 connections. [Scaling](../docs/scaling.md) covers many machines.

- **Hardware.** A 32-core AMD EPYC virtual machine with 125 GB, on a shared host. The 37 nodes and the driver share the cores. The [views](../docs/views.md) are in the mediator, and answers are not compressed.
- **Checks.** Every response was checked, and 109 to 300 for each rate were compared in full (`--samples 30 --verify-time 2`). None was wrong.
- **Figures.** Three values are three runs with new processes, in order. Times are in ms. CPU is that of all nodes for each search, without the driver's 0.3 to 0.7 ms. A *miss* is a refused or late request.
- **Duration.** Each rate was held for only 8 s, or 6 s at 30 million. A *highest rate* had p99 <= 50, and <= 200 in each class.

### Targets

| target | met |
|---|---|
| 3 million, 16 cores, with views: about 0.9 ms of CPU a search | no: 1.5 to 1.8 at the highest rate |
| the same without views: 5 ms of CPU at 1,500/s | no, by 13 to 16% |
| the same without views: 3,000/s at p99 <= 50 | no, by 9 to 17% |
| 30 million, 32 cores, 1,500/s: p99 <= 20, and each class's <= 100 | yes |
| 30 million: 10,000/s at p99 <= 50 | no |
| beside six 500,000-item creates or drops: p99 within 2x, no search refused | yes |
| on PostgreSQL without views: twice the rate of postgres_fdw | no; see [the PostgreSQL store](../docs/postgresql-store.md) |
| TLS, a row policy and auditing cost under 15% | not compared; see with TLS and a row policy |
| twice the rate of a central OpenSearch, held for 60 s | no; see beside OpenSearch |

The [journal](final-measurement.md) has the previous release's figures for cold page caches, slow sources, amendment bursts and central PostgreSQL. They were not measured again.

### 3 million dossiers on 16 cores

Commit 2db530b7, alternating with the previous release, 376e76e, under its own driver.

```sh
search="--duration 8 --max-p99 50 --rate-step 1.2 --max-trials 3"
benchmarks/run-cluster.sh --dossiers 3000000 --seed 4177 --cores 0-15 \
  -- --rate 1500,4000,6000 --warm-up 20 $search \
  -- --no-views --rate 1500,3000 --warm-up 25 $search
```

| | with views | without views | 376e76e |
|---|---|---|---|
| highest rate, searches/s | 5,477, 6,000, 6,573 | 2,739, 2,500, 2,739 | 6,000, 5,477, 6,000 |
| p99 at that rate | 16, 30, 42 | 37, 45, 44 | 38, 32, 43 |
| CPU at that rate | 1.63, 1.78, 1.54 | 4.21, 4.60, 4.25 | 1.81, 1.86, 1.82 |
| p50 at 1,500/s | 3.5, 3.2, 3.4 | 8.7, 8.8, 8.9 | 3.2, 3.0, 3.3 |
| p99 at 1,500/s | 12.4, 8.6, 9.2 | 22, 24, 23 | 10.0, 8.6, 9.9 |
| the slowest class's p99 | 17, 11, 12 | 44, 39, 44 | 22, 21, 26 |
| CPU at 1,500/s | 3.11, 3.05, 3.39 | 5.67, 5.82, 5.72 | 3.07, 2.94, 3.11 |
| its medians: mediator, sources, commit log | 1.58, 1.20, 0.41 | 1.92, 3.55, 0.27 | 1.48, 1.14, 0.46 |
| calls a search | 2.0 | 39 | 2.4 |

Three trials resolve a rate only to 9%, so the two releases are level. The limit is CPU: 10 to 13 of the 16 cores are busy at the highest rate, the driver included.

### Beside OpenSearch

A [tuned central OpenSearch](../docs/benchmark.md) and docfed with views (commit b4fd9446), alternating: 3 million dossiers, 16 cores, amendments, no large fetches.
Each system kept its processes for all three runs, and each rate was held for 15 s. **Other jobs shared the cores** (load average 19 to 54), so the highest rates are only lower bounds.

| | docfed | OpenSearch |
|---|---|---|
| p99 at 1,500/s | 7.4, 1,615, 10.0 | 5.2, 6.4, 6.6 |
| CPU at 1,500/s | 2.76, 2.43, 2.83 | 1.69, 1.87, 2.23 |
| p99 at 6,500/s | 50.6, 46% missed, 25 | 39, 6,590, 5,644 |
| CPU at 6,500/s | 1.64, 1.90, 1.43 | 1.49, 1.57, 1.79 |
| highest of four rates within 50 ms | 5,000, none, 6,500 | 6,500, 1,500, 1,500 |

In a separate trial of 10 s, OpenSearch held 9,000/s at p99 32. It needs a copy of all data, shows a write up to 1 s late, and here stores only a dossier's first 500 items.
The [journal](peers.md) has every run. This command compares the two with a search for each one's highest rate:

```sh
benchmarks/peers.sh --dossiers 3000000 --seed 4127 --cores 16-31 --duration 15 docfed opensearch
```

### 30 million dossiers on 32 cores

Commit b4fd9446, with views and a warm page cache. Generating, loading and building the views took 243 s, and the nodes' files take 28 GiB.

```sh
benchmarks/run-cluster.sh --dossiers 30000000 --seed 4203 --data-dir data-30m \
  -- --rate 1500,5000,7500,10000 --warm-up 15 --duration 6
```

| searches/s | p50 | p99 | the slowest class's p99 | CPU |
|--:|---|---|---|---|
| 1,500 | 4.1, 4.5, 4.7 | 11.9, 12.4, 13.5 | 15, 18, 20 | 3.8, 4.2, 4.4 |
| 5,000 | 6.9, 6.6, 6.7 | 23, 22, 25 | 29, 30, 32 | 3.3, 3.2, 3.2 |
| 7,500 | 15, 16, 12 | 46, 90, 44 | 85, 161, 72 | 2.6, 2.6, 2.6 |
| 10,000 | 83, 64, 616 | about 11%, 25%, 35% of requests missed | | 2.6, 2.7, 3.0 |

A search makes 2.3 calls. Up to 7,500/s, nothing missed and `top_value` is the slowest class.

### After a start

From the runs above, at 1,500/s as soon as `cluster up` returns, while the JVMs and the driver still compile.

| | `cluster up`, s | first traffic |
|---|---|---|
| 3 million | 16, 17, 16 | p99 577, 537, 787 in 20 s; no miss |
| 30 million | 14, 15, 14 | p99 347, 256, 245 in 15 s; no miss |
| 3 million, a switch to `--no-views` after traffic with views | | 7%, 13%, 10% missed in 25 s |

### With TLS and a row policy

One run of commit 277cfd9c, on 3 million dossiers and 32 cores that other jobs also used, so its cost cannot be compared with the figures above.

```sh
benchmarks/run-cluster.sh --dossiers 3000000 --seed 92 --security on -- --rate 1500 --warm-up 30 --duration 15
```

No search missed. p99 was 517 in the first 30 s, and then 43, with a p50 of 4.4 and 5.4 ms of CPU.

### Beside large writes

Commit 6dc8cca7, without views: 500 searches/s on 300,000 dossiers, in phases of 20 s, beside six concurrent creates and then drops of 500,000-item dossiers.
Another benchmark used the other 16 cores, and the host withheld much CPU in run 1. No answer was compared in full, and no search missed.

```sh
taskset -c 16-31 benchmarks/large-writes.sh 300000 500 7400 --no-views
```

| phase | p99 | the worst second's p99 | the last write ends after, s |
|---|---|---|---|
| before | 231, 34, 26 | 328, 49, 36 | |
| creates | 169, 35, 34 | 319, 111, 180 | 47, 19, 21 |
| between | 145, 27, 23 | 182, 39, 30 | |
| drops | 144, 19, 39 | 208, 24, 69 | 20, 7, 10 |

The worse phase with writes has 1.2, 1.3 and 1.7 times the p99 of the better phase without. In run 1 the creates outlasted their phase.

## Fourth measurement: materialized views and the new planner

Four virtual machines. No run was repeated or dropped. A script ran `cluster up` and `docfed bench` with the manual's arguments. At 3 million, each run had a fresh copy of the loaded data.

### The views did not make a search cheaper

At 3 million, 2db530b7 is level with 376e76e. The commit log takes less CPU (0.11 against 0.16 ms at 6,000/s), the sources less (0.70 against 0.80), and the mediator more (0.91 against 0.84).
What the views gain is the start (`cluster up` in 16 s instead of 28) and, at 30 million, the slowest class: 15 to 20 ms, where the previous release's manual had 78 to 92 on another machine.

| p99 ms at | 376e76e | 2db530b7 | 2db530b7, `--no-views` |
|--:|---|---|---|
| 2,500/s | | | 34, 45, 37 |
| 2,739/s | | | 37, 76, 44 |
| 3,000/s | | | 60, 198, 71 |
| 4,000/s | 13, 26, 25 | 28, 13, 18 | |
| 5,477/s | run 2: 32 | run 1: 16 | |
| 6,000/s | 38, 51, 43 | 51, 30, 27 | |
| 6,573/s | runs 1 and 3: 51, 121 | runs 2 and 3: 105, 42 | |
| 7,200/s | runs 1 and 3: 120, 185 | runs 2 and 3: 1,591, 393 | |

### An intermediate commit compressed every answer

In fee4f0a the driver asked for `zstd` on loopback too. Seed 4101, alternating with 376e76e, whose CPU at 1,500/s was 3.31, 3.10, 3.04 ms.

| fee4f0a | CPU ms a search | p99 ms |
|---|---|---|
| views, 1,500/s | 3.43, 3.65, 3.58 | 10.2, 10.9, 10.3 |
| views, 6,000/s | 1.93, 2.07, 1.95 | 114, 3,923 misses, 158 |
| no views, 1,500/s | 6.35, 7.50, 7.37 | 28, 35, 39 |
| no views, 3,000/s | 4.36, 4.71, 5.27 | 128, 2,323 misses, 4,983 misses |

One JFR recording of 8 s for each node, as shares of its execution samples:

| node | where the samples were |
|---|---|
| mediator, views, 3,000/s | compression 38%, transcoding rows to JSON 20%, searching slices 18% |
| mediator, no views, 1,500/s | compression 35%, the federated search 20%, transcoding 18% |
| tariff, views | the fetch 74% |
| treasury, no views | matching rows 67%, block checksums 20% |

The driver now skips compression on loopback. Other changes landed with that one, so its own gain was not isolated.
Without views, the tariff and the treasury each used about half a core of the sources' six. The rest is mostly the 30 ports, which a search reaches with one call each.

### PostgreSQL and large writes: commit 6dc8cca7

To save time these two ran at once, on cores 0-15 and 16-31, so each disturbed the other. The host withheld 1,454, 249 and 325 CPU seconds in the three rounds, against at most 23 in the other measurements.

- The rate search starts at 640/s and never returns above a rate that failed. The managed runs were still getting faster: 640/s missed early in all three, and 622/s had a p99 of 186 and 251 later in runs 2 and 3. A longer warm-up may give a higher figure.
- A read-only source makes 62 calls a search against 39, and PostgreSQL takes 26 to 36 ms against 14 to 20.

### Security gave no figure

With TLS and the row filter, all three runs logged timeouts for searches scheduled in second 0, at 1,500/s over 4,000 connections. The driver was stopped at its limit of 70 s, during the second of two rates and before it wrote a report. The same steps without security take about 50 s.
The limit was too tight, and only the end of the log was kept, so the number of misses is unknown. The cause was not TLS but [a row filter that scanned each view slice](access-policies.md), which 277cfd9c fixed.

### Omissions

No rate was held for 60 s. 376e76e was not run without its caches, nor at 30 million. OpenSearch and central PostgreSQL were not run. The 30 million runs shared one data directory.

## The manual's figures at 376e76e

Seed 7, with per-mediator cached views. The rates were held for 8 s.

### Targets

| target | measured | met |
|---|---|---|
| 3 million, 16 cores: 3x central PostgreSQL's rate, at p99 <= 50 | 5,477, 6,573, 5,477/s: 2.8, 3.3, 2.4x its rate at any latency | 1 of 3 runs |
| 15x the rate of postgres_fdw | 14.8, 16.9, 16.6x | 2 of 3 |
| 1.5 ms of CPU a search | 1.94, 1.68, 1.94 at those rates | no |
| 30 million, 32 cores, 1,500/s: p99 <= 20, and each class's <= 100 | 14.5, 14.7, 21.8; worst class 78, 90, 314 | 2 of 3 |
| 10,000/s at p99 <= 50 | 6,191, 7,098, 6,191/s | no |
| cold start: p99 <= 200 | 15%, 36%, 30% missed in the first 30 s | no |
| uniform parameters: p99 <= 200 | 9.8, 9.7, 9.8 | yes |
| a 10 ms round trip to every source: p99 <= 100 | 43, 49, 49 | yes |
| 2,000 amendments/s beside 1,500 searches/s: p99 <= 50 | 36, 39, 31; the hottest dossier 49, 58, 38 | 2 of 3 |
| at most 800 bytes a dossier, with indexes | 746, and 96 to 152 for the mediator's cached views and audit log | at the sources |
| load 15,000 dossiers a CPU second | 15,600 with generation and JVM starts (one run, 184 s) | yes |
| a 500,000-item dossier starts within 50 and ends within 1,000 | worst of 20: 14, 24, 16 and 310, 364, 426 | yes |
| none of 41 other shapes is 10x slower than its hand-made plan | median ratio 0.3, worst 4.6; slowest statement 140 ms (one run) | by an earlier build |
| TLS, a row policy and auditing cost under 15% | at 4,000/s, 2.9 and 2.8 of CPU, against 2.3 to 2.6 with auditing alone on another machine; one run gave no result | no |

All figures at 30 million are from **an earlier build**, which synced a search's audit record while it read the snapshot number. The plot is `docs/images/latency.svg` in 376e76e.

### 30 million dossiers on 32 cores

```sh
benchmarks/run-cluster.sh --dossiers 30000000 --seed 7 --data-dir data-30m --cold \
  -- --warm-up 30 --duration 3 \
  -- --warm-up 10 --duration 20 \
  -- --rate 3000,4500 --warm-up 6 --duration 8 --max-p99 50 --rate-step 1.2 \
  -- --uniform --warm-up 5 --duration 8 \
  -- --amendment-rate 2000 --warm-up 5 --duration 8
```

Each run began with a cold start and kept its processes for the later steps. After the first step, `cat` read the sources' files into the page cache, which the script does not do. The amendments of earlier runs stayed in the data.

| class at 1,500/s | p50 | p99 | p99.9 |
|---|---|---|---|
| `carrier_failed_unpaid` | 2.5, 2.9, 3.4 | 9.0, 11.8, 15.3 | 14, 16, 27 |
| `lookup` | 2.9, 3.1, 3.4 | 8.9, 9.1, 12.6 | 14, 12, 23 |
| `trader_history` | 3.9, 4.4, 4.8 | 11.0, 11.4, 14.1 | 16, 17, 37 |
| `commodity_unpaid` | 6.2, 5.8, 6.3 | 18.4, 15.4, 18.6 | 32, 18, 31 |
| `rare_inspection` | 4.1, 4.4, 5.3 | 10.5, 11.3, 20.7 | 14, 17, 33 |
| `never_inspected` | 5.0, 5.3, 5.5 | 12.7, 13.2, 16.5 | 17, 20, 23 |
| `either_risk` | 5.5, 6.1, 6.2 | 13.5, 14.8, 20.6 | 19, 22, 28 |
| `top_value` | 6.1, 6.6, 7.8 | 14.6, 15.5, 314 | 17, 19, 452 |
| `duty_gap` | 5.8, 6.5, 7.0 | 78, 90, 92 | 175, 204, 273 |
| `count_by_port` | 2.1, 2.3, 2.9 | 6.2, 8.1, 18.3 | 9, 22, 32 |
| all searches | 3.7, 4.1, 4.6 | 14.5, 14.7, 21.8 | 48, 50, 253 |

Run 3's call counts indicate that the cached view of failed inspections was not ready for part of these 20 s, about a minute after its cold start.

| searches/s | p99 | CPU |
|--:|---|---|
| 1,500 | 14.5, 14.7, 21.8 | 3.4, 3.7, 6.1 |
| 3,000 | 19.9, 19.5, 20.3 | 3.2, 3.5, 3.4 |
| 4,500 | 44, 24, 31 | 3.2, 3.2, 3.5 |
| 5,400 | 32, 22, 28 | 3.0, 3.0, 3.2 |
| 6,480 | 66, 39, 1.4% missed | 2.8, 2.9, 3.2 |
| 7,776, run 2 only | 2.1% missed | 2.8 |
| highest: 6,191, 7,098, 6,191 | 49, 49, 39 | 3.0, 2.7, 2.8 |

| condition, at 1,500/s | result |
|---|---|
| Cold start: no page cache in the guest, no saved profile, the default warm-up | `cluster up` took 47, 50, 53 s. Then p99 exceeded 200 until second 7, 18 and beyond 33 |
| Uniform parameters | p50 2.8, 2.8, 2.9; worst class's p99 13, 12, 14 |
| 2,000 amendments/s | searches' p99 25, 23, 19.5; no miss |
| `--source-delay 10`, three runs on one cluster | p50 15; p99 43, 49, 49; `duty_gap` p99 259, 270, 160; no miss |
| `--source-delay lab=100`, one cluster, **an earlier build** | p50 104; p99 248, 209, 210; no miss |

### 3 million dossiers on 16 cores

```sh
run="benchmarks/run-cluster.sh --dossiers 3000000 --seed 7 --cores 0-15 --data-dir data-3m"
$run -- --rate 1500,4000,6000 --warm-up 25 --duration 8 --max-p99 50 --rate-step 1.2 --max-trials 3
$run --security on -- --rate 4000 --warm-up 35 --duration 10
benchmarks/peers.sh --dossiers 3000000 --seed 7 --cores 0-15 --duration 8 central fdw
```

The systems ran alternately on one machine, each run with new processes. Every round began with freshly loaded docfed data, and both versions ran under one driver.

| system | searches/s | p99 | CPU |
|---|---|---|---|
| docfed | 1,500 | 13.6, 10.2, 9.9 | 3.4, 3.2, 3.1 |
| docfed | 4,000 | 24, 15.6, 15.3 | 2.6, 2.4, 2.3 |
| docfed | 6,000 | 52, 32, 62 | 1.9, 1.8, 1.8 |
| docfed, highest rate of three trials | 5,477, 6,573, 5,477 | 24, 37, 24 | 1.94, 1.68, 1.94 |
| docfed, `--security on`, on a second machine | 4,000 | no result, 48, 44 | no result, 2.9, 2.8 |
| the tag `baseline`, without cached views | 1,500 | 22%, 6%, 15% missed | 12.5, 10.1, 11.3 |
| `baseline`, highest rate of three trials | 1,042, 1,369, 1,042 | 36, 44, 34 | 9.5, 8.4, 9.2 |
| central PostgreSQL, the better of 16 and 32 clients in a closed loop | 1,976, 2,006, 2,249 | 114, 211, 182 | 7.6, 7.5, 6.7 |
| postgres_fdw, 48 clients | 369, 388, 329 | 684, 637, 797 | 43, 40, 48 |

- A search makes 2.4 calls and reads 24 KB from the sources (`baseline`: 41 and 32 KB).
- In the first 25 s at 1,500/s after `cluster up`, p99 was 573, 690 and 483, with no miss. `baseline` has no warm-up, and was still getting faster during its trials.
- **With `--security on`, do not plan for 4,000/s soon after a start.** Runs 2 and 3 missed 31% and 21% of their first 35 s. Run 1 was stopped at a limit of 150 s, about 80 s after its driver began to connect; the cause of its delay is unknown. These runs shared one data directory, without a saved profile. The warm-up does not cover TLS.
- PostgreSQL's files were on a tmpfs. The PostgreSQL store has the figures of Trino, and of docfed on those databases.

### Roofline and bottleneck

Means of run 1 at 30 million. **The last two columns are estimates.** Wake-ups are two for each call and two for the client.
The CPU floor is 60 µs for each call and for the request, 3.8 µs for each KB read at a source, and 2.1 µs for each KB of JSON, from microbenchmarks of an earlier build. It omits index work, amendments and large fetches.

| class | rows | response KB | calls | KB from sources | wake-ups | CPU floor, ms |
|---|--:|--:|--:|--:|--:|--:|
| `carrier_failed_unpaid` | 7 | 69 | 1.2 | 22 | 4 | 0.4 |
| `lookup` | 1 | 4 | 3.0 | 1 | 8 | 0.3 |
| `trader_history` | 40 | 164 | 3.0 | 47 | 8 | 0.8 |
| `commodity_unpaid` | 28 | 191 | 4.9 | 61 | 12 | 1.0 |
| `rare_inspection` | 34 | 202 | 3.0 | 62 | 8 | 0.9 |
| `never_inspected` | 50 | 305 | 4.0 | 94 | 10 | 1.3 |
| `either_risk` | 44 | 225 | 4.0 | 69 | 10 | 1.0 |
| `top_value` | 50 | 850 | 3.0 | 280 | 8 | 3.1 |
| `duty_gap` | 13 | 124 | 6.6 | 92 | 15 | 1.1 |
| `count_by_port` | 9 | 0.5 | 0 | 0 | 2 | 0.1 |
| all searches | 22 | 151 | 2.8 | 49 | 8 | 0.7 |

At 6,191/s a search took 2.97 ms, four times that floor: 1.54 in the mediator, 1.24 in the sources and 0.19 in the commit log.

- **At 3 million the limit is CPU:** 12 to 13 of the 16 cores are busy at the highest rate, the driver included.
- **At 30 million the tail comes first:** p99 reaches 50 with 21 to 23 of the 32 cores busy. `duty_gap` is the slowest class at every rate from 3,000/s without misses.
- In a profile of an earlier build at 3,500/s, the mediator spent 21% on searches in cached views, 17% on JSON and about 15% on wake-ups. The sources' share was mostly the tariff's fetch: cache misses and checksums.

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

## Figures that the manual held before commit 4b029e2e

### 3 million dossiers on 16 cores

Commit eb9e1f3f against release c32f41a6, both under the new driver, on a host that withheld under 1% of the CPU time:

```sh
benchmarks/run-cluster.sh --dossiers 3000000 --seed 48611 --cores 0-15 \
  -- --rate 3000,5500 --warm-up 0 --duration 10 -- --rate 7000 --warm-up 12 --duration 60 \
  -- --rate 10000,12000 --warm-up 5 --duration 10 --timeout 3
```

| build | searches/s | held, s | p50 | p99 | CPU |
|---|--:|--:|---|---|---|
| eb9e1f3f | 7,000 | 60 | 6.2, 6.6, 6.5 | 16, 27, 26 | 1.25, 1.31, 1.30 |
| c32f41a6 | 7,000 | 60 | 6.7, 9.8, 8.2 | 68, 81, 107 with 0.2% missed | 1.44, 1.49, 1.49 |
| c32f41a6 | 9,000 | 10 | 16, 31, 64 | 447, 2% missed, 949 | 1.25, 1.24, 1.25 |
| eb9e1f3f | 12,000 | 10 | 27, 31, 64 | 184, 9% missed, 13% missed | 0.94, 0.96, 1.06 |

The step at 10,000/s was not recorded, so the highest rate at p99 <= 50 is unresolved between 7,000 and 12,000/s.

The other figures in this section are from earlier builds. On a quiet host, commit 1a182ce6 held 1,500/s for 20 s with a p99 of 7.0, 8.6 and 8.0 ms and 2.7, 3.2 and 2.9 ms of CPU.

The following are from commit 2ba94772 and seed 6113. **The host was contended:** the virtual CPUs waited for it for 5%, 11% and 13% of their run time in the three runs. That inflates every p99, so the CPU times are the more reliable figures.

```sh
benchmarks/run-cluster.sh --dossiers 3000000 --seed 6113 --cores 0-15 -- --rate 1500 --duration 20
benchmarks/peers.sh --dossiers 3000000 --seed 6113 --cores 0-15 docfed opensearch \
  -- --rate 1500,8000 --duration 60 --max-p99 50 --rate-step 1.15 --max-trials 3
```

The main job at 1,500/s was held for 20 s. Each older build ran under its own driver.

| build | p50 | p99 | CPU |
|---|---|---|---|
| 2ba94772 | 2.4, 2.8, 2.7 | 15, 10, 65 | 2.4, 2.8, 2.8 |
| 376e76e | 3.3, 5.9, 3.6 | 17, 80, 27 | 3.0, 3.4, 3.6 |
| the tag `baseline` | 21, 37, 32 | 109, 261 with 1% missed, 8% missed | 7.7, 8.0, 8.7 |

Beside a [tuned central OpenSearch](../docs/benchmark.md#peers), each rate was held for 60 s. OpenSearch had no large fetches, and docfed had them only above 1,500/s.

| | docfed | OpenSearch |
|---|---|---|
| p99 at 1,500/s | 12, 37, 38 | 9.2, 41, 36 |
| CPU at 1,500/s | 2.2, 2.5, 2.4 | 1.6, 2.4, 2.3 |
| run 1, higher rates: p99 (CPU) | 6,750: 68 (1.3); 7,826: 587 (1.3); 9,000: 6% missed | 6,957: 543 (1.7); 8,000: 207 (1.5) |
| run 2 | 4,050: 197; 5,047: 187; 5,400: 269 | 6,957: 2,388; 8,000: 8,094 |
| run 3 | 3,240: 29; 3,467: 108 | 6,000: 1,212; 6,957: 878; 8,000: 7,094 |

Only one of the higher rates met the bound. OpenSearch needs a copy of all data, and shows a write up to 1 s late.

### 30 million dossiers on 32 cores

These figures are from commit 5f67aeee, with a warm page cache. The nodes' files take 28 GiB.

```sh
benchmarks/run-cluster.sh --dossiers 30000000 --seed 5303 --data-dir data-30m \
  -- --rate 1500,6000 --warm-up 8 --duration 10 \
  -- --rate 10000 --warm-up 20 --duration 60 --max-p99 50 --rate-step 1.15 --max-trials 2 \
  -- --rate 1500,1500,1500 --mix standard,standard,other --warm-up 0 --duration 20
```

| build | searches/s | held, s | p99 | the slowest class's p99 | CPU |
|---|--:|--:|---|---|---|
| 5f67aeee | 1,500 | 20 | 9.4, 13, 15 | 14, 18, 21 | 2.6, 3.2, 3.5 |
| 376e76e | 1,500 | 20 | 15, 17, 13 | 89, 109, 69 | 3.5, 4.0, 3.1 |
| 5f67aeee | 6,000 | 10 | 19, 19, 51 | 24, 24, 72 | 2.5, 2.5, 3.0 |
| 376e76e | 6,000 | 60 | 33, 45, 31 | 120, 142, 115 | 2.8, 2.9, 2.7 |
| 5f67aeee | 10,000 | 60 | 69, 58, 1,023 | 89, 74, 1,223 | 1.9, 2.0, 2.0 |
| 5f67aeee, next | 8,696 | 60 | 345, 527, 1.3% missed | 425, 601, missed | 1.9, 2.2, 2.2 |
| 5f67aeee, `--mix other` | 1,500 | 20 | 61, 77, 74 | 81, 102, 110 | 6.4, 8.3, 7.9 |

Neither rate that 5f67aeee held for 60 s met the bound. In the third run the host withheld CPU, and 0.5% missed at 10,000/s.

With `--security off`, a search at 5,000/s for 20 s took 2.18, 2.50 and 2.46 ms of CPU, and p99 was 15, 22 and 17. With `--security on`, it took 2.62, 3.15 and 2.81 ms, and p99 was 20, 25 and 21.
