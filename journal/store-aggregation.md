# Grouping in the store

## Problem

A sum over all line items of 3 million dossiers ran for over 20 s on 1.25 cores. Views grouped only by header fields, with a boxed key and a hash look-up for each document. Any key of an item sent every row to the mediator.

## Decisions

| Question | Chosen | Not built, and why |
|---|---|---|
| The unit | One `Subquery.Aggregate` with mergeable partial groups, for views and embedded sources. It replaced the views' own aggregation | `GROUP BY` in PostgreSQL sources: the owner's invalid values and collations need their own proof |
| Keys | The codes of a segment's columns, as the digits of one number. Up to 131,072 possible keys index an array, and more a primitive hash table | Global dictionaries: segments are built independently |
| Expressions, `DISTINCT` and `FILTER` | The store groups by the fields that they read, and the mediator evaluates them once for each partial group. A timestamp is reduced to its day first | A second, vectorized interpreter |
| Overflow | Codes are summed in halves of 32 bits, and the column's minimum is added for each group | Checked additions: a branch for each row |
| Changed documents | Listed after the store has chosen its state, excluded, and added row by row | Listing them first, as a search does: any amendment during the scan would force a retry, since a minimum cannot be corrected |
| Too many groups | The store reports that, and the view asks again for windows of fewer ids. A single such document goes to the sources | Spilling in the store |
| Parallelism | About three parts for each core, on the platform threads that long searches use. The scan reports its work to the request's meter, so the calling thread yields about every millisecond | |

## Measurements

3,000,000 dossiers with about 60 million line items, in the view of `docs/aggregation.md` (888 MiB). Both systems had the same 4 cores, and DuckDB 4 threads and its own file of the same columns. The machine had a load of 60 to 135 on 32 cores, so the same code varied by up to 2x. Each cell is the median time and CPU in ms of 7 or 9 runs, through HTTP. "Quieter" is a load of about 65, before the last three changes below.

| Query | Quieter: docfed | DuckDB | Busy: docfed | DuckDB | Busy: psql, time |
|---|--:|--:|--:|--:|--:|
| `sum(duty)` | 130 / 410 | 45 / 105 | 191 / 360 | 122 / 184 | 130 |
| the same by `origin_country` | 235 / 550 | 433 / 718 | 313 / 720 | 462 / 714 | 262 |
| count, sum and max by `hs_code` (12,000 groups) | 373 / 860 | 754 / 2,308 | 463 / 1,150 | 1,517 / 2,980 | 490 |
| average by chapter, of values over 1,000 | 290 / 840 | 554 / 1,633 | 328 / 840 | 1,472 / 1,855 | 332 |
| duty by port | 193 / 670 | 1,024 / 3,146 | 383 / 930 | 1,840 / 4,269 | 361 |
| duty by month, for one origin | 223 / 730 | 913 / 2,980 | 396 / 780 | 1,927 / 3,502 | 230 |
| headers by port and status | 20 / 50 | 43 / 119 | 43 / 70 | 131 / 129 | 37 |

30 million dossiers, Trino, a source with `groups`, and searches beside an aggregate were not timed.

**Roofline.** Rows are stored whole, so any scan reads the view's about 0.8 GB of items. At an assumed 10 GB/s a core that is 80 ms of CPU. The ungrouped sum takes 4 to 5 times that, and reading the codes is the largest entry of the profile (27% over all seven queries). DuckDB reads only that one column, and wins there. A stored sum for each document, as sources have, would close that gap.

**Cold files.** The first runs took 770 to 1,000 ms of CPU for the queries over items, of which the sum took 1,000. They fell to the figures above once the chunks were [resident](block-checksums.md), which suggests that verifying blocks was the difference.

**Three later changes** read consecutive rows without their numbers, add an ungrouped sum in a register, and verify a filter's batch as one range. They aim at profile entries of 14% and 9%, but their gains were below this machine's noise.

**Many groups are slow.** By `hs_code` and `origin_country`, 200,000 dossiers take 16 s, against 27 s from fetched rows, and 1,000,000 pass the 30 s timeout. Windows of ids hardly reduce the rows then, and the mediator's `GroupTable` spills by sorting. Dividing the keys between calls, instead of the ids, would send each group once.

## Failures

- A header atom on the global schema broke the decoding of a changed document in a view with derived fields, as it [once had](view-queries.md) for searches. `SnapshotRead` now always uses the store's own fragment. The comparison with PostgreSQL missed it, because no grouping ran at an earlier snapshot. One now does, beside amendments.
- The test for consecutive rows, last minus first, also held for the repeated document numbers 0, 0, 2. The store's comparison with a reference found it before it was released.
