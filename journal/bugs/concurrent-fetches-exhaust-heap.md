# Concurrent pages of long texts made a mediator and a view node exit

`core/concurrent-fetches-exhaust-heap`

**Found by** a model tester of the fixes to reads.

**How it showed.** 200 clients ran `SELECT * FROM orders LIMIT 1000` over texts of 10 KB. A view node with 256 MiB exited with `OutOfMemoryError`, and so did a mediator with 1 GiB, also without views. Both also exited in the previous release.

**Cause.** A query reserves a batch of 4 MiB after it has arrived. With the budget full, 74 further queries waited for up to two seconds, each holding its batch. A view node ran up to 1,024 fetches at once, and reserved nothing.

**Fix.** `MemoryBudget` refuses a reservation at once if it does not fit and others already wait for a quarter of the budget. `ViewQueryService` runs one light and one bulk fetch for each 128 MiB of heap, and queues the others. Both nodes then survived three rounds of the load.

**Rejected without a trial.** Reserving each batch's upper bound before the fetch would refuse small queries, above all while a source hangs.

**Test.** `MemoryBudgetTest` and `ViewMemoryTest.concurrentFetchesFitTheHeapOfAViewNode`, which both failed without the fix.

**Cost.** Some 429 responses come earlier. Throughput was not measured. Responses in a connection's send queue, and those of a round that still waits for another source, remain unreserved.
