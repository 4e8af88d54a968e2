# Live sources at full size

## The problem

The targets are for 3 million dossiers in 33 databases, whose owners commit 5,000 transactions a second. All earlier figures came from four sources on 4 overloaded cores. `benchmarks/live.sh` runs the full size, and `experiments/thread-cpu` attributes its CPU time.

Each column below is one run on a quiet machine with 32 cores, which the 37 nodes, PostgreSQL 18 and the driver share. A run takes 5 to 7 minutes, so changes were measured in groups, and their own gains are inferred from the attribution.

## Roofline

| Work | Cost | Bound |
|---|---|---|
| First load of the tariff office, 60 million rows | 2.5 µs a row to scan, 1.4 to compare, 1.8 to build segments, by a profile of 4 million rows; about 2.5 in PostgreSQL | 490 core-seconds, or 15 s of this machine. The phases follow each other on 16 threads, so 21 s |
| Starting 37 JVMs and loading the other 32 sources | 19 cores for 15 s, and 10 for 15 more; about 40% is compilation | 14 s of this machine |
| Visibility | half of the commit interval of 50 ms, a commit, and the probe's 10 ms | p50 45 ms, p99 70 ms |
| An amendment, by timers on 4 busy cores | lock 1.4 ms, prepare 4.5, release 9, the mirror's check 2, the commit 3 | 20 ms, with four synchronous writes in sequence |

## What was in the way

| | 54971a4c | f1d803f4 | 18473fcb |
|---|--:|--:|--:|
| Start and first load, s | 171 | 79 | 83 |
| Searches at 1,500/s beside owners and amendments: p50, p99 ms | 68% missed | 18, 105 | 7.6, 56 |
| Calls for each search | 43 | 5.3 | 0.4 |
| Amendments: p50, p99 ms | 92% missed | 130, 783 | 86, 238 |
| Visibility: p50, p99 ms | 371, 12% missed | 59, 505 | 48, 146 |
| Without amendments: searches' p99, visibility's p99, ms | not measured | 16, 85 | not measured |

The warm-ups were 30, 50 and 60 s. The second column has changes 1 to 3, and the third all five. [Performance](../docs/performance.md#live-sources) has its later periods.

1. **Views had a gap at all times,** so every search called all 30 ports. Each change of a party opened one, in case two ports held that key, which a mirror excludes. And a gap closed only if its document did not change during the fetch, which never happens to the busiest dossiers. The follower now keeps a gap's latest updates, and applies them to the fetched copy.
2. **The first load went through the commit log,** because the mirror had one replica. That took about 100 s at 60 MB/s, with 2.8 cores in compactions. A lost mirror is now [loaded again](live-reload.md) instead. The same change raised the load from 8 to 16 threads, and its young generation from 32 to at most 256 MB.
3. **All 33 databases shared one server.** Each WAL sender then decodes every owner's changes, and sends a keepalive after each flush: 4.3 to 5.8 cores, and 1.1 in the nodes that read those. This is a change of the benchmark, not of docfed: independent owners have their own servers. Reporting a false write position would stop the keepalives, but mislead an owner's monitoring, and was not built.
4. **Each create opened a gap in all three views,** since a live source may have items before their header. The follower now asks those three sources whether they had rows of the id, for at most 25 ms. A flag in the commit would cost the follower nothing, but would not cover an owner's inserts.
5. **Each create cost 30 commits and 30 needless reads.** A barrier now passes without a commit if the batch lacks the document, and a mirror of headers is not asked for rows without one.

The wrong guess was that capture itself was slow. At 5,000 transactions a second, all capture threads together use about one core.

## What still misses

- **Amendments** take 62 to 86 ms at the median, against a roofline of 20. They were not timed by step at full size. The likely causes are four synchronous writes in sequence on a disk that 33 databases and the log share, and waits for one of 32 virtual cores with 18 busy, at each of about 20 handovers between threads. Releasing an attempt in parallel with its prepare would save about 5 ms, and was not built.
- **Searches** had a p99 of 16 ms without amendments. With them, most seconds have 20 to 40 ms, and a few over 100. The cause of those was not found. The ports were still compiling, at 0.5 cores, after two minutes.
- **The first load** took 45 s until the tariff office had read its tables, most of it beside the start of 36 other nodes, and 26 s more to commit them. Views are also built during the load, and then again.
- **Cold processes** miss requests for 12 s, since no warm-up covers capture or live amendments.
- **The owner** loses 25 to 35% of its highest rate, in two pairs of 9 s. The third pair ran out of time. Its transactions change about 10 rows each, and the WAL sender prints every column of each as text, on the owner's two cores. That figure includes `wal_level = logical` itself. Binary output and a publication of only the mapped columns are untried.
- **The comparison with postgres_fdw** needs 3,045 searches a second. No rate between 1,500 and 4,000 was tried.
