# Arrived responses could exceed the memory budget

`core/responses-exceed-memory-budget`

**Found by** a model that reviewed [the accounting of responses](multi-source-fetches-exhaust-heap.md).

**How it showed.** With `memory_budget_mib: 64`, a mediator's admission accepted a reservation of 32 MiB and 33 MiB of responses. The manual had been changed to allow 11/8 of the budget.

**Cause.** The headroom for responses was added to the budget. Batches that waited for a reservation counted only against large rounds.

**Fix.** The headroom is part of the budget: 8/11 is reservable. Waiting reservations count against every request, up to a quarter of that. One request may still use half of the whole budget. The default rose from half the heap to 11/16, which is what requests could already occupy, so half the heap stays reservable.

**Rejected without a trial.** A default of half the heap including responses would refuse concurrent requests that succeed today. Without a headroom, reservations would leave no room for the responses of admitted queries.

**Test.** `MemoryBudgetOptionTest.reservationsAndResponsesTogetherStayWithinTheBudget` and `MemoryBudgetTest.bytesOfWaitingReservationsCountTowardsTheLimit`, which both failed without the fix.

**Cost.** A configured budget admits 8/11 of the earlier concurrent reservations. By default, one request may use 11/32 of the heap instead of a quarter. The accounting remains an estimate: rounds below 256 KiB are not counted.
