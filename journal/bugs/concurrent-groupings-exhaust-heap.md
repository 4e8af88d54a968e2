# Concurrent groupings made a mediator exit

`core/concurrent-groupings-exhaust-heap`

**Found by** a model tester of the memory fixes.

**How it showed.** 60 clients each asked for the ten most frequent of 100,000 distinct texts of 200 characters. A mediator with 1 GiB exited with `OutOfMemoryError`. Its heap held 643 MB of byte arrays and 794,000 accumulators.

**Cause.** `HeaderAggregator` reserved neither a window's replies nor its partial groups, and held both while its sink waited for the bulk lane or for memory.

**Fix.** It reserves both. So that one query still fits its limit, a round has at most 131,072 ids, and groups are reported at 4 MiB. With the reservations, two rounds of the load gave 16 answers and 104 times 429.

**Test.** `ResponseMemoryTest.concurrentGroupingsFitTheHeapOfAMediator`, which failed without the fix.

**Cost.** The largest window takes four rounds instead of one. Throughput was not measured. `RowRecheck` and `DocumentAssembler`, the other readers of such replies, already reserve memory. `ItemAggregator` still does not reserve the values of its current batch.
