# The embedded store's layout

All figures: the customs data, one thread, `experiments/store-layouts`. The machine was shared with eight other builds (load average 12 to 120),
and the same run varied by up to 2x, so only larger differences count.

## Problem

3 billion dossiers allow 800 bytes each with indexes. A search may spend 1.5 ms of CPU in all, and fetches about 1,000 line items.
The same store must hold the mediator's cached views, and work when the data exceeds memory. The starting point was RocksDB rows with Roaring postings.
A spike had fetched 50 dossiers in 570 µs from RocksDB and in 79 to 135 µs from flat mapped files, which took 1,537 bytes a dossier.

## Options

| Tariff source, 3 million, three alternating runs | RocksDB, one LZ4 value a dossier | Segments |
|---|--:|--:|
| bytes a dossier | 685, without any index | 594, with two indexes and a sum |
| fetch 50, mean µs | 779, 763, 825 | 166, 139, 216 |
| sum of duty for 500 ids, mean µs | 6,835, 8,364, 9,070 | 106, 79, 129 (a stored sum) |

The RocksDB values were already in the wire encoding, and it had a 256 MiB block cache. It would also rewrite a 500,000-item value for one change.

Varint rows beside separate columns for the filtered fields was the plan. On paper it came to about 810 bytes a dossier, because filtered fields are stored twice, so it was not built.

**Chosen: fixed-width bit-packed rows.** One copy is both the row store (a dossier is one range of bytes) and the columns (a strided read). A filter on several fields of a row touches one cache line.
A full scan reads 20 bytes a row instead of 2, but few subqueries scan. Free text is a dictionary code for everything up to the last space plus a literal, which decodes with two copies where a word dictionary needs five.
The result is 736 bytes a dossier over all sources.

Postings are fixed-width row numbers, about 3 bytes each. They can be searched and read backwards without a decoder, and being rows, they make "the same item" exact.
Elias-Fano postings and storing a key relative to its row's position would each save about 60 bytes a dossier by calculation. Neither was needed.

## What each change gained

| Change | Before | After |
|---|--:|--:|
| Index (origin, hs_code) in place of origin alone: prefix and origin in an id range, mean µs | 475 to 700 | 49 to 82 |
| Index (status, amount) on a view of 30 million: port, window and a disputed amount, mean / p99 µs | 1,200 to 1,440 / 15,000 | 65 / 529 |
| Encoding column by column into 8-byte words, after touching all rows: tariff fetch, µs | 296 to 404 | 139 to 216 |
| The same: treasury fetch, three alternating runs | 42, 45, 42 | 24, 40, 16 |
| The same: port fetch of 12 dossiers, three alternating runs (a loss) | 50, 34, 33 | 82, 48, 47 |
| Filtering the rows of 64 documents together: treasury, 500 ids, three alternating runs | 125, 139, 163 | 78, 96, 51 |
| Finding a row's document without reading the row, with page requests for probes: cold prefix search, mean ms | 63 | 3.1 |

The batch encoder loses on few rows of many fields, and a later run of it gave 33 µs there. It stays, because the tariff fetch is the largest item and a second path would have to be compiled in 30 more JVMs.
A cold tariff fetch of 50 takes 4.4 to 7.7 ms with page requests. The spike's plain mapping took 57 ms; this store was not measured without them.

## Wrong guesses

- **Bounds checks.** The first fetch took 300 ns a row, and `MemorySegment` was the suspect. A global unchecked segment gave 296 µs against 326, and `ByteBuffer` 527. Later, `Unsafe` was about 10 to 40% faster on small subqueries, within the noise, at the same compilation time.
  The time was serial cache misses behind mispredicted varint loops. The checked API stayed.
- **Huge pages.** Rewriting the files in 2 MiB chunks mapped 1.7 GB with huge pages, and changed nothing measurable in this guest.
- **Testing the top-k threshold before the other filters** showed no gain above the noise (`top_value`: 212, 111, 194 µs before; 276, 105, 254 after).

## Distance from the roofline

A tariff fetch of 50 is 7,400 values and about 100 cache misses. At 4 ns a value and overlapped misses that is about 40 µs, against 139 to 216 measured on the busy machine.
The remainder is spread over the dictionary reads and about 16 word pieces a row.

## How a subquery reads the layout

In each segment whose ids overlap the subquery's range:

1. Filters become ranges or sets of codes. Zone maps narrow the range of documents.
2. The cheapest of the bound ids, an index, their intersection and a scan yields candidates, in either identity direction. Index sizes are exact, so this needs no statistics.
3. The other filters are tested on batches of 64 candidates, until the limit is reached.

A top-k searches growing ranges of values in the field's index, or else visits zones best first. A fetch encodes rows straight from the mapping, and never puts a large document on the heap.
When batches become as slow as disk reads, the store requests all pages of a batch from the kernel at once.

When a segment opens, a background thread reads its file if that fits into free memory, and copies its ids and row boundaries into bitmaps. The bitmaps take about a sixth of a byte for each id of the segment's range and for each item, and at most a quarter of the heap together. Segments beyond that are slower by id.

## Sizes and subquery times

The customs data set on a 32-core AMD EPYC guest that was shared with other processes (load average 20 to 200), so times vary by up to 2x between runs.
`experiments/store-layouts` has the commands.

| Source, 3 million dossiers | Bytes a dossier |
|---|--:|
| tariff | 601 |
| 30 ports | 129 |
| treasury | 55 |
| lab | 3 |
| all | 788 |

| Subquery on 10 million dossiers, one thread, verification included | Median µs |
|---|--:|
| largest port: one `mrn` | 6 |
| largest port: id bounds of a date window | 13 |
| largest port: a trader's latest 50 in a window | 50 |
| largest port: a carrier's ids (8,300 on average) | 115 |
| largest port: a carrier among 5,000 ids | 197 |
| largest port: fetch its 12 of 50 dossiers | 47 |
| lab: 20,000 failed inspections | 466 |
| treasury: 20,000 unpaid duties over 5,000 | 3,125 |
| treasury: the same filter among 5,000 ids | 780 |
| treasury: fetch 50 dossiers | 48 |
