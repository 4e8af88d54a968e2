# 1,001 invalid rows failed every query of a source

**Found by** a model tester of the known issues. The shared ids were found by a model's review.

**How it showed.** The lookup of a valid id got 502, and so did lookups and amendments in other partitions.

**Cause.** A mirror's condition listed 1,000 rows, and had one flag for the rest. Readers ignored that flag for a source that they did not need, and all shared ids of a stale one, so an answer could have mixed two documents' items.

**Fix.** It lists 10,000 rows. Items keep only their keys, headers their values up to 4 MB of heap, and a repeated problem is encoded once. Of further rows it keeps an id range for each fragment, and whether they share ids, which every reader checks. The encoding belongs to data format 4, and capture reduces it below feature level 3. A mirror with the earlier flag resynchronizes once that level is reached.

**What remains.** Beyond 10,000 rows, the valid documents within a range fail too. Every change writes the condition whole, so an unbounded list needs a store of its own, such as the mirror.

**Tests.** `LiveCaptureTest.thousandsOfInvalidHeadersFailOnlyTheQueriesThatCouldMatchThem` and `unlistedInvalidRowsFailOnlyTheirIdRangeUntilTheyAreCorrected`, and `MirrorConditionTest`. No test has a shared id among unlisted rows, or in a stale source.
