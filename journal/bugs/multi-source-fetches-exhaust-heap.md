# Concurrent pages over several sources made a mediator exit

`core/multi-source-fetches-exhaust-heap`

**Found by** a model tester of the core area, who checked [the earlier fix](concurrent-fetches-exhaust-heap.md).

**How it showed.** Documents had 3,600 characters at each of four sources, and 200 clients ran `SELECT * FROM orders LIMIT 1000`. A mediator with 1 GiB exited with `OutOfMemoryError` within seconds. It also did with a view on the mediator or on a view node.

**Cause.** A query reserved a batch only after all of its responses had arrived, up to 4 MiB for each target. The unreserved memory grew with the targets and the slots, not with the heap.

**Fix.** `ResponseMemory` accounts for each response of a source or a view on the event loop, when it arrives. That covers finds as well as fetches. `MemoryBudget` keeps reservations and responses together within 11/8 of the budget ([later](responses-exceed-memory-budget.md) within the budget). A response that does not fit is discarded, and its query gets 429. Nothing waits, so nothing deadlocks. Rounds below 256 KiB are not counted, and larger rounds leave room for those below 1 MiB and for other users.

**Failed attempt.** With only that change, `LIMIT 300` still made the mediator exit. G1 allocates two regions of 1 MiB for a response of 1.08 MB, so 544 MB of arrays occupied 990 regions. Responses and batches now count whole regions (`HeapRegions`).

**Measured.** In three rounds of 200 clients, with both page sizes, no node exited: at 1 GiB without views, with a local view and with a view node, and at 256 MiB with the first two. Another user's pages of 50 documents all succeeded. Sorts, groups and comparisons of the long texts did not exhaust the heap even before the fix.

**Test.** `ResponseMemoryTest`, which failed without the fix. `TicketTest` and `MemoryBudgetTest` cover the accounting.

**Cost.** A batch can reserve up to twice its length, which is what it occupies. 32 clients of the large page still got no 429. Throughput was not measured. The fetches of amendments, of up to 256 KiB each, are not counted on arrival.
