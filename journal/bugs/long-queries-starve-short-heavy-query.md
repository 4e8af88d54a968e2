# Long queries get a short heavy query refused

`core/long-queries-starve-short-heavy-query`

**Found by** a model tester of [the fix for overload](heavy-overload-times-out-all.md), which caused it.

**How it showed.** With two bulk slots, one user ran eight long queries, and then a count that takes under a second alone. It got 429 after 20 s. Before that fix it was answered in 3 to 6 s.

**Cause.** `FairLane` admitted a deferred query only when another left the queue, and a long query keeps its position. Nothing tells a short query from a long one before it runs.

**Fix.** When no deferred query has been admitted for a second, the newest one joins the round-robin queue for a trial run of 2 s of slot time. At most one for each slot is in a trial run. A query that needs longer is deferred again at its previous position, and no longer counts as a standing backlog. The count is now answered in 2.1 s.

**Rejected without being built.** A second bound for queries that have had many slices only moves the bug to that bound. Trial runs with priority could use half of the capacity under overload. Starting with the oldest query would make a short one wait for every deferred long one.

**Test.** `SchedulerSimulationTest`. [One scheduler](../admission.md#one-scheduler) has since replaced this fix.

**Overload.** Self-joins were sent for 50 s to two bulk slots on four cores of a busy machine, once for each version. The first two rates followed from each run's own timing of one query, so they differ slightly.

| Query alone | Users | Before: 200, 429, 504 | After: 200, 429, 504 |
|---|---|---|---|
| 1.5 to 1.6 s | 1 | 81, 113, 1 | 90, 102, 0 |
| 2.3 to 2.5 s | one for each query | 72, 47, 0 | 88, 42, 0 |
| 3.6 to 4.3 s | 1 | 31, 36, 8 | 35, 36, 4 |

**Cost.** Five queries can share a slot instead of four. A query that is deferred again keeps the memory of its trial run, and that work is wasted if it gets 429. One that has sent rows cannot be deferred, so its trial run lasts until it ends. A short query therefore still waits if such queries occupy all trial runs, or if long ones keep arriving after it.
