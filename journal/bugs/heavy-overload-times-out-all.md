# Under an overload of heavy queries, none completed

`core/heavy-overload-times-out-all`

**Found by** a model tester of the core area.

**How it showed.** One user sent a residual scan of 800,000 rows at three times the capacity of 2.5 a second, for 75 s. 2 queries completed, 91 got 429, and 473 got 504 after 30 s.

**Cause.** The bulk lane never refused a query, and gave each a slice in turn. All advanced equally slowly and timed out with their work wasted.

**Fix.** A user has at most three queries for each bulk slot in the lane's round-robin queue. `FairLane` defers further ones, and admits them in order. A query gets 429 at once if the oldest deferred one has waited for a third of the new query's remaining time, or after waiting for two thirds of it. A query that has streamed output is never deferred. The same load then gave 193 answers, 348 times 429 and no 504.

**Rejected without a trial.** Refusing by the queue's length would fail bursts that complete in time. Admitting the newest query first would starve some clients of a closed loop.

**Test.** `SchedulerSimulationTest`. [One scheduler](../admission.md#one-scheduler) has since replaced this fix.

**Cost.** A short heavy query waited, and could get 429, while four long ones of the same user competed for each slot, which [trial runs](long-queries-starve-short-heavy-query.md) later fixed. The limit was for each user, which [a later fix](many-users-overload-times-out-all.md) extended to the lane.
