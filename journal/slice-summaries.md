# A search's work follows its matches

## Problem

At [3 billion dossiers](three-billion.md) the view nodes used 8.5 ms of CPU a search, and read 12,000 blocks a second. A lookup by `mrn` probed all 715 slices. An order by a field asked every shard for a whole page, and so did any shape of search whose first shard missed in 15% of the cases. One commit invalidated a shard's bounds, which at 5,000 commits a second would have made them useless.

## Where the work is

`experiments/slice-costs` loads one slice of 4,194,304 dossiers as it is at 3 billion, runs each class's searches on it with every block verified, and multiplies by the slices that a page needs. Pages are the distinct 4 KiB pages read, counted by a patched `BlockChecksums`. They are deterministic, and they are what a node pays for when its views exceed its memory. The CPU times varied twofold with the machine's other load.

| class | share | slices | CPU ms, cached | pages before | pages now |
|---|--:|--:|--:|--:|--:|
| `lookup` by `mrn` | 7.5% | 713 | 4.7 | 5,794 | about 32 (calculated: 4 slices) |
| `trader_history` | 15% | 8.5 | 0.55 | 780 | 664 |
| `commodity_unpaid` | 10% | 4.8 | 0.16 | 124 | 124 |
| `never_inspected` | 5% | 1.4 | 0.14 | 282 | 282 |
| `either_risk` | 5% | 1.0 | 0.97 | 1,627 | 381 |
| `duty_gap` | 3% | 27.5 | 4.3 | 7,071 | 2,252 |
| the mean search of the mix | | | 0.63 | 872 | 215 |

Those are the slices that a page *needs*. Before, up to 30 shards each did that work for one search.

**Wrong guess:** that the visit of a slice is expensive in itself. A cached one costs 6.5 µs. The cost was the pages, and the shards that were asked for nothing.

## Decisions

| question | chosen | not chosen, and why |
|---|---|---|
| Lookups | A blocked Bloom filter of 12 bits a value in each slice, for each nearly unique indexed field: 0.4% false positives (calculated), and 150 MB of heap for 100 million documents. It also removes from an `IN` list the values that a slice lacks | An index partitioned by term: it saves 28 calls of 0.13 ms, or 0.27 ms of the mean search, but adds a round trip, and every view node must follow every commit. Filters in the mediators: 4.5 GB each |
| Where a summary lives | In the slice's journal, written with the headers that it describes. It only grows, so it holds for every version, and a copy of the files has it | In each segment: the visit of 6.5 µs would remain, and so would a new file format |
| Shard bounds | Read once from the summaries, and then widened by the header values of the commits that the mediator follows. A shard whose exclusion waits only for the follower is tested again after the first round | Reading them again after each commit, as before: two top-1 searches for each shard and field |
| Bounds of a filtered view | Those of a view of all documents | Its own: a document enters it without a change to the field |
| Rounds | The first asks half a shard's worth of the range. The second is sized by the density found, times two, and the third asks the rest. A shape whose first round misses in over 80% of the cases, such as a lookup, asks all at once | One shard after another: a rare filter would take 30 round trips |
| An order by a field | If the shards' bounds show that the field follows the identity, the same rounds, and the page's last value becomes a filter of the next. Slices start with the best bound | A first round only for a threshold, for other fields: a round trip, although each shard has one after its first slice |
| A second filter on scattered documents | Intersect with its postings where those lie on fewer pages than the rows. That is the gain of the last two classes above | |

The summary of a slice that keeps growing saturates. That one slice is then probed by every lookup.

## Measured on a cluster

2 million dossiers in 244 slices on 10 view nodes, with everything cached, no amendments, and ids only. The third pass of 600 searches, one run of each build on 4 busy cores, before the change to postings.

| search | calls before | after | CPU ms of the call threads before | after |
|---|--:|--:|--:|--:|
| `mrn = ...` | 10 | 10 | 1.58 | 1.31 |
| 100 values of `mrn` | 10 | 10 | 11.2 | 7.1 |
| a trader's newest in a window | 2.7 | 2.5 | 0.69 | 1.01 |
| a carrier's newest by `lodged_at` | 12.0 | 4.4 | 2.49 | 1.45 |
| a carrier over a value, by id | 10.0 | 3.0 | 1.54 | 1.50 |

The calls fell, but the CPU time of such small cached slices shows little: a call's fixed 0.13 ms and unfinished compilation dominate. The trader's search got no better there.

## Read-ahead

Large segments are mapped with `MADV_RANDOM`, so a view's build read cold sources 4 KiB at a time. A single fetch cannot tell that it is dense: a port holds 27 KB of a batch. So `ReadAhead` counts, for each 256 KiB of a file and across reads, the pages touched within 4 s. At six it requests the extent, and the next four if the previous one was dense too. It sits in the verification of blocks, and so covers rows, sums, postings and dictionaries alike. Its gain was not measured apart, because this machine's disk is cached by its host.

## Listing without views

A subquery returns at most 131,072 ids, so the lab listed its 10.7 million failures in 82 consecutive rounds. The spacing of the last reply's ids now divides a window of 524,288 among seven concurrent subqueries, each sized for half of its limit. Parts after one that reaches its limit are discarded. For 3 million evenly spread ids, `ShardListingTest` needs fewer than half of the former 23 rounds. It was not timed.

## Left

- A lookup still calls every shard: 32 calls at 3 billion, where the mean search now makes 6.2.
- There, before the change to postings, verifying blocks was 24% of a hot view node's samples, and 55% of a cold one's with its page faults. Collections paused view nodes for 10 to 100 ms, for a reason that was not found.
- `trader_history` reads the header of each of a trader's dossiers in a slice, because `lodged_at` is out of order over a whole slice.
- `IN` on a number has only that index's coarse keys, and reads 256 rows for each value.
