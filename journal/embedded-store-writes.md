# Changes in an immutable store

## Problem

Segments cannot change, but a source takes up to 2,000 amendments a second, the hottest dossier 90 of them. Reads must stay fast after millions, and one item of 500,000 must cost what any item costs.

## Options

These were compared on paper, and only the last was built.

- **Rows shadowed one by one**, as in Lucene. A dossier's rows spread over segments, so every conjunction and fetch merges by id across them.
- **An overlay for every changed document.** Writes are cheapest, but each search must evaluate all overlays against their segments.
- **Each document lives in one place.** A small one is copied into the delta. A collection above 1,024 rows becomes a patch over its stored rows, and stays in the log across flushes until the patch is large.

The delta has no index. It is a sorted array, copied on each write, with a 256-bit Bloom signature for each document, and is flushed at 512 documents. That keeps reads free of locks.

There is one rule for consistency: the state equals the checkpoint with the log replayed over it. Flush, merge, import and recovery all replace the checkpoint and replay, so none of them patches live state.
The randomized suite passed on its first run, also with a flush every 16 documents.

## Measured

3 million dossiers, 200,000 changes drawn Zipf(1.0) from the newest, load average about 100, one run:

| | Largest port | Tariff |
|---|--:|--:|
| write, p50 / p99 µs | 20 / 81 | 34 / 120 |
| process CPU a change, with flushes, merges and compilation, µs | 103 | 208 |
| added segments | 3 | 1 |
| fetch of 50 afterwards, µs | 47 | 162 |

Small searches at the port cost 5 to 30 µs more than on a fresh store (bounds: 15 against 4; `mrn`: 9 against 3), for the further segments and the delta. Range filters have no signature, so they visit the delta's rows.

## Merging during bursts

At 790 amendments a second, flushes and merges were 42% of the tariff's samples and 10% of the mediator's, with its views. Merges were five sixths of the tariff's part. A small import each second also caused a merge, with its syncs, seven times in ten.

A simulation of equal flushes, after 100 and after 1,000 of them:

| Size ratio, least inputs | Times that a row is written | Mean segments | Merges a flush |
|---|---|---|---|
| 4, 2: as before | 7.9, 11.4 | 2.1, 2.9 | 0.70 |
| 2, 2 | 6.4, 8.7 | 2.4, 3.6 | 0.66 |
| 1, 2 | 4.3, 5.6 | 3.2, 4.9 | 0.50 |
| 2, 4 | 5.3, 7.9 | 3.0, 4.1 | 0.30 |
| **1, 4** | 3.8, 5.1 | 3.7, 5.4 | 0.25 |

Every search pays for each further segment, so the last row applies only while segments arrive less than 2 s apart. The first slower flush merges as before. A larger delta would absorb more changes of hot documents, but every search passes over it and every write copies it, so that was not tried.

## Checksums

The first version read every segment on open: 0.2 s for 1.8 GB in memory, and 5.5 s from a busy disk, so about a minute for a 20 GB shard.
Checking blocks on first use would add a test to every read. Checking a segment on first use only moves the wait into the first queries.
Now a file is read before the store opens only if its inode, size or change time has changed, and otherwise in the background. The same store opens in 73 ms.

## Known costs

A 500,000-item document that arrives in many parts is rewritten by each flush that runs meanwhile. Creating one in 100 writes took 6 s, and so did dropping it. More than 16 large documents that are amended at once are rewritten at each flush as well.

## The resulting design

A write is one RocksDB batch with the changes, the position and the source node's journal records.

- A changed document moves into the delta, and its old version is marked as shadowed. A collection of more than 1,024 rows is not copied: the delta holds only its changed rows.
- At 512 documents, 8,192 rows or 4,096 changes, a background thread flushes the delta to a new segment. A writer that gets 8 times that far ahead flushes by itself.
- A document of more than 8,192 rows is rewritten only once its patch reaches 4,096 rows or a sixteenth of its size. This holds for 16 such documents at a time.
- A large `create` is built as a segment before its commit, and a large `drop` only shadows its document.
- Small segments merge with a size ratio of 4, or of 1 during a burst. A large one is rewritten when 40% of it is shadowed, or when more than 4 overlap. A merge waits while the disk has no room for its output.

A bulk load accepts documents in any order. It spools up to 1 GiB, or until a third of the disk's free space is gone, then sorts, and writes a segment. Segments of unordered input are merged at the end, which needs their size again on disk.
A smaller heap gives smaller segments: 128 MiB gives about 800,000 documents each.
