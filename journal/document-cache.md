# Caching documents by version

## Problem

A page's documents are read again for every search that shows them. In a profile at 1 million dossiers, the fetch was 11% of the mediator's samples, most of its RPC threads' 10%, and 70% of the tariff's. At 3 billion the tariff used 4.4 of 21 ms a search, and its rows cross a network that costs 20 µs of CPU a KB.

## What to keep

| Option | Saves on a hit | Bytes for a dossier | Result |
|---|---|--:|---|
| **Rows as the sources encode them** | the calls and the fetches | 1,500 | Chosen. It serves every protocol and operator, and the most documents fit |
| JSON | also 100 ns a row | 5,200 | Only [beside the rows of frequent documents](#json-of-frequent-documents): a third as many fit, and sort keys and the PostgreSQL protocol need the rows too |
| A Zstandard frame for each document | also the compression | 1,200 | Not built. Several clients decode only a body's first frame. Blocks of separate frames cannot be joined into one, because each assumes its own initial repeat offsets |
| Whole answers | the search too | | Ruled out: it would only serve repeated queries |

The entries are in a ring outside the heap. A cache of gigabytes on the heap would be copied by collections that are meant to take 20 ms.

## Proving an entry current

| Option | Result |
|---|---|
| Fetch each `_version` from a view | Not built: it keeps the calls to the view nodes, and adds a round trip when a version has changed |
| Remove entries as commits arrive | Not built: a fetch at an older snapshot can insert after the removal |
| **An upper bound of each document's last commit** | Chosen |

Every head that a mediator reads carries the id bounds of the commits since the previous head. `ChangeIndex` writes each commit's number into a table by the hash of its id. The invariants are:

1. A query uses or adds entries only once the index has all commits up to its snapshot.
2. A commit that is unknown, or has wide bounds and no list of ids, counts for all documents. That includes empty bounds, which a first adoption has.
3. An entry of snapshot E answers at snapshot S only if the document's bound is at most the smaller of the two. No commit between them then changed it.
4. An entry answers only its own projection and version floor, in its own version of the definition. Hidden fields and `max_collection_size` are part of the projection, and a row filter is applied by the search.
5. An entry holds every projected row. Partial and continued fetches add none.

A live source's commits have wide bounds, so each emptied the first version of the cache. The head now also lists the ids of commits of several documents, up to 2,048 in all. Bounds of up to 1,024 ids, as of a small import, are enumerated.

## Outages

The first version answered from the cache while a source was paused. The answers were right, but whether a query failed then depended on what had been asked before, and a test of a paused source failed. An entry now answers only if its shards are not known to be unreachable, and if a page of the same projection has fetched within 25 ms. That costs a busy mediator at most 40 further fetches a second.

## Results

| Data set | Traffic | Documents found |
|---|---|--:|
| 1 million dossiers, a cache of 512 MiB | the standard mix, first 90 s | 66% |
| the same, after some minutes of that mix | `--uniform`, 40 s | 72% |
| 3 billion | the standard mix | 45% |

Each is one run, and the first precedes the rules under [Outages](#outages). `--uniform` was not run at a size where the cache holds a small share of the documents, nor any size with live sources.

At 1 million, the bytes from sources fell from 16.7 to 3.1 KB a search, and the calls from 0.6 to 0.3. At 3 million and 7,000 searches/s, the sources' CPU time fell from 0.62 to 0.49 ms a search, in a build with [other changes](search-cpu.md#the-third-round) too. **The mediator gained nothing there**, which was a wrong guess: a lookup costs about 2 µs a document, probably in cache misses, and a page with one missing document still pays for a whole call.

## JSON of frequent documents

Writing rows as JSON was 14% of a mediator, and generated code made that only a quarter faster.

| Option | Result |
|---|---|
| JSON instead of rows | Not built: the ring would hold 370,000 dossiers instead of 1.3 million, and a miss costs three times what a hit saves |
| A second ring for JSON | Not built: a second lookup, and a fixed division of the memory |
| **JSON as a suffix of the entry, added on one hit in eight, and dropped when the entry moves to the front** | Chosen. Only a document with several hits in half a turn of the ring has it, so a large data set keeps its capacity |

The suffix holds each collection's JSON, so it serves any list of columns and the PostgreSQL protocol. `numbers_as_strings` does not use it. It stays in the ring until it is written, and is then copied straight to the response. If it has been overwritten by then, the rows are transcoded, which the query has copied. Readers take no lock: they compare the ring's end with their position after each copy.

At 3 million dossiers, transcoding fell from 11.3 to 3.1% of the mediator, of which the generated code explains about 2.8 points. Copying the JSON takes 1.5%. The effect on the hit rate at 3 billion was not measured.
