# The store's cost for each id

## Problem

At 300 million dossiers on real machines, searches without views saturated at 350/s. The cost was for each id, not for each call: about 1,000 ns for an id that the treasury listed, 1,500 ns for one that it tested,
190 ns at the lab, and 60 to 100 ns for each id that a port did not hold. Verification was 36 to 49% of the samples, and turning rows into ordinals and ids about a third.

The roofline is one posting (3 bytes, sequential) and one or two overlapping cache misses: 10 to 30 ns. Each listed id instead touched three scattered places, the block's first ordinal, the first rows and the ids.
Each place cost a 1 KiB checksum, twice.

## Changes

Median µs on 10 million dossiers, old and new at the same time, at a load average of 60 to 200. The old build verified twice, as on the real machines.

| Subquery | Old | First step | Intersection |
|---|--:|--:|--:|
| lab: 20,000 failed inspections | 6,326 | 859 | |
| treasury: 20,000 unpaid duties over 5,000 | 16,883 | 4,486 | |
| treasury: unpaid in an id range, 2,000 | 263 | 39 | |
| largest port: a carrier, 8,800 ids | 1,459 | 292 | |
| largest port: a value of 5,000 bound ids | 5,274 | 1,397 | |
| small port: the same | 543 | 177 | |
| treasury: unpaid duty over 5,000 among 5,000 bound ids | 8,946 | 4,438 | 3,767 to 1,462 |
| treasury: unpaid among 5,000 bound ids | 11,842 | 4,006 | 3,697 to 2,267 |
| largest port: a carrier among 5,000 bound ids | 4,266 | 705 | 534 to 214 |

The first step's parts landed together and were not timed apart. The profile of the old build puts the first at 25 to 32% of the time.

- One verification instead of two: [block-checksums.md](block-checksums.md).
- Ids and first rows are copied, verified once, into bitmaps with rank and select on the heap. A row's document, a document's id and an id's absence then need no block of the file.
  Postings that hold ordinals would have removed only the first lookup, and needed a new format. A plain copy of the ids is 5 bytes a document, against a seventh of a byte for each id of the range.
- Lists merge by sorting windows of up to 2,048 postings, instead of through a heap. Bound ids are merged with a batch by galloping. Segments' results merge as a tree, by runs.
- A constant column, such as the import position, used to verify a block for each id.

The intersection alternates between the bound documents' row ranges and each posting list, and reads a row only in a boundary list. The last column compares it with the first step, in a second run.

## The second round

The cluster's capacity rose from 350 to about 750 searches/s with the first step. Selecting ids from the bitmap was then 16 to 26% of the sources, and verifying scattered rows 31 to 45%.

| Change | Subquery | Before | After |
|---|---|--:|--:|
| Hints that name a bit, and a loop for each dependent miss | largest port: a carrier, 8,300 ids | 292 | 115 |
| | small port: a carrier, 1,700 ids | 39 | 11 |
| | treasury: unpaid duty over 5,000 among 5,000 bound ids | 1,802 | 780 |
| The same, and no row test in a zone that lies within a range | largest port: a carrier in a date window | 136 | 34 |

The mediator also encoded the same ids once for each of 30 ports. It now compares them with recent lists instead, which was not timed.

## What failed

**Blocks of 256 bytes.** A scattered row should then cost 4 cache lines instead of 16. Reading a value of scattered documents went from 1,522 to 772 µs, but the treasury's three shapes became 1.7 to 3 times slower, in one noisy run.
It would also add 1.2% of space and a second file format. Blocks stay at 1 KiB.

## What is left

A scattered row still costs 600 to 900 ns on this loaded machine: a TLB miss, 16 lines and a checksum. Values beside the postings would avoid it for top-k and for boundary lists.

## Cold start

On real machines, the first 35 s of traffic timed out on random 4 KiB faults. A node now reads each file sequentially when it opens, as long as an eighth of the memory stays free. This was not measured.
