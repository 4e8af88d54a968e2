# One user's idle cursors took all memory for heavy queries

**Found by** a model tester of limits.

**How it showed.** With about 24 open cursors of one user, every heavy query of another user got 429 on an idle mediator.

**Cause.** `MemoryBudget` let a user's bulk work grow to three times the free memory, which is 3/4 of the reservable bytes. That is also the limit of all bulk work.

**Fix.** The multiple applies to the memory that is free for bulk work. The asking request's own bytes are exempt: otherwise one query could not reach the documented half of the budget.

**Test.** `TicketTest.idleBulkQueriesOfOneUserLeaveBulkMemoryToOthers`, seen to fail without the fix. `singleBulkQueryCanReserveHalfOfTheBudget` covers the exemption.

**Cost.** Many heavy queries of one user get about 9/16 of the reservable bytes instead of 3/4.

**Open.** One cursor near the limit of a request leaves little for other heavy queries, and so can many cursors that are not heavy. Both need suspended cursors to spill.
