# A model of 3 billion dossiers on one machine

## Problem

At 3 million dossiers a search returns 14 rows and 75 KB, in 0.7 calls. At 3 billion it returns 360 KB, in 9.3 calls over at least 715 slices. Tuning on the small size finds the wrong bottleneck, and a full-size run takes 560 to 730 core-hours.

## The model

`benchmarks/scale-model.sh` loads 30 million dossiers, and keeps what does not shrink with the data:

| At full size | In the model |
|---|---|
| slices of 4 million documents, on 30 view shards | slices of 41,943 (`docfed.view.slice_documents`), on 30 view nodes |
| 88 tariff shards in ranges of 4 or 5 | 88 in 22 ranges |
| round trips of 2 to 3 ms | every node delays what it sends by 2.5 ms (`DOCFED_NODE_DELAY_MS`), Raft's messages too |
| zstd to clients and between nodes | the same, forced on loopback |
| full pages | `--match-factor 100` |

Options for full pages:

- **Denser data**, such as 50 carriers instead of 5,000. Not built: the generator, its checker and every stored data set would get a second form.
- **Less selective parameters**, chosen. A carrier of rank r is replaced by the one whose frequency is 100 times as high, or else by the first. The same holds for traders, ports and origins. `top_value` gets a window 100 times as long, and `rare_inspection` a hundredth of its threshold. The checks are unchanged.

The delay is a Netty handler on the server's connections, because the kernel here has no netem.

## Against the full size

32 cores of an EPYC that ran nothing else, 300 searches/s on two mediators, 110 s of warm-up, 45 s measured, with 30 amendments and 0.2 large fetches a second. Six runs, alternating between two builds with the same search path. No search missed or was wrong. The load takes 5 minutes and 40 GB, and a start of the 155 processes one minute.

| | [3 billion](three-billion.md) | model, six runs |
|---|--:|---|
| CPU a search, ms | 20.9 | 22.7, 19.0, 18.8, 18.8, 19.4, 17.7 |
| of which mediators | 6.9 | 4.6 to 5.5 |
| view nodes | 8.5 | 4.6 to 5.6 |
| sources | 5.1 | 7.5 to 10.4 |
| commit log | 0.5 | 0.9 to 1.2 |
| calls a search | 9.3 | 12.7 to 12.9 |
| KB a response | 363 | 262 to 284 |
| `top_value`: MB, and p50 ms | 3.5, 54 | 3.0, 29 to 34 |
| p50 ms | 28 | 13.1 to 15.2 |
| p99 ms | 92 | 40.8, 32.0, 32.0, 32.5, 33.2, 31.6 |
| amendments' p99 ms | 72 | 54.9, 32.6, 33.7, 32.4, 32.7, 30.0 |

The total CPU agrees, partly by chance. **The latency does not: the model's p99 is a third of the real one, so meeting 50 ms here predicts nothing.** It can compare two builds. It differs in these ways:

- The client's round trip is absent, and so are link rates. At 160 MB/s, a compressed `top_value` page alone takes 4 ms, and its megabyte from the sources 3 to 6.
- No host withholds CPU, and no node reads a disk. The real view nodes read 12,000 blocks a second.
- A search that cannot stop early reads up to 100 times fewer matches: the 66 most frequent carriers all become the first. That lowers the view nodes' share.
- `carrier_failed_unpaid` has 17 rows and `duty_gap` 20, so the responses are a quarter smaller.
- Fixed costs are spread over a fifth of the searches. Each of 120 source processes gets about 20 calls a second, with cold caches, and polls the log. That raises the sources' and the log's share.
- A page's dossiers are relatively farther apart, which adds calls: `rare_inspection` and `top_value` make 33.
- Few distinct parameters remain, so the hit rate of any cache would be too high. Measure that without `--match-factor`.
- Views have one replica, so nothing is hedged.

## Roofline of the mean search

Calculated for 275 KB, 1,700 rows and 12.8 calls. "Assumed" marks a unit cost that was not measured.

| Stage | Unit cost | Floor, ms of CPU | Measured |
|---|---|--:|--:|
| snapshot read | one call for each batch, 50 µs (assumed) | 0.05 | log: 0.95, with 0.1 commits |
| finding ids | an index probe of 2 µs (assumed) in each of at most 715 slices; a quarter of the searches visit all | 0.4 | view nodes: 5.0, with their fetches |
| calls | 50 µs for both ends (assumed) | 0.64 | |
| reading rows | 100 ns a row (assumed equal to writing them) | 0.17 | sources: 8.1 |
| compression between nodes | [3.7 µs a KB](compression.md), 89 KB | 0.33 | |
| JSON | [100 ns a row](search-cpu.md) | 0.17 | mediators: 4.7 |
| the response's zstd | [2 µs a KB](compression.md) | 0.55 | |
| all | | 2.3 | 18.8 |

The floor of latency is three round trips, 7.5 ms, against a median of 13.4. `count_by_port` makes no call but the snapshot read, and takes 5.8 ms.

Where the gap is widest:

1. The sources use 8 ms for about 1 ms of work. How much of that is idle polling was not separated.
2. A `lookup` makes 17 calls for one dossier, because a search by `mrn` asks all 30 view shards. Those are a fifth of all calls.
3. `top_value` sets the p99 here too: its median is 29 ms, and it is 4% of the searches.

## The small size, before any speed work

3 million dossiers, 16 cores shared with the driver, seed 52811, runs of 20 s, alternating. The second build has typed commits, the definition in the log, the operator tree and live sources. No answer was wrong.

| | p99 ms at 1,500/s | CPU ms | p99 ms at 7,000/s | CPU ms |
|---|---|---|---|---|
| c32f41a6 | 8.9, 8.5, 8.4 | 3.41, 3.16, 3.19 | 2,600 misses, 28.6, 44.5 | 1.60, 1.53, 1.58 |
| 5b1f43f9 | 8.3, 8.7, 9.3 | 3.14, 3.25, 3.43 | 32.8, 39.4, 37.6 | 1.57, 1.61, 1.58 |

The builds do not differ beyond their own spread. A start takes 21 to 24 s, against 17 to 21.
