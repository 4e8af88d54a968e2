# New queries took the memory of responses that had started

`core/new-queries-abort-started-responses`

**Found by** a model tester of the core area.

**How it showed.** 200 clients repeated a page of 1,000 documents of 14 KB, which takes four batches. About two thirds of the responses were aborted after their status 200. In other runs the mediator [exited](multi-source-fetches-exhaust-heap.md).

**Cause.** A query released each batch and reserved the next one. After 8 MiB it was heavy and had to leave a quarter of the budget free, while new queries filled eight ninths of it.

**Fix.** When a request sends a chunk, its `Ticket` retains the memory in use until the next chunk, so the next batch needs no new reservation. It may also grow by half, into memory that new requests must leave free. The same load then gave 342 complete answers, 1,062 times 429 and no abort.

**Test.** `TicketTest.newQueriesCannotTakeTheMemoryOfAStartedResponse`, which failed without the retention.

**Cost.** A streaming response holds one batch's reservation also between its batches. Under memory pressure, it can still be aborted if a later batch is much larger.
