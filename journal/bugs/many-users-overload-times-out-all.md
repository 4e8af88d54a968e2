# Under an overload of heavy queries from many users, none completed

`core/many-users-overload-times-out-all`

**Found by** the model that wrote [the fix for one user](heavy-overload-times-out-all.md).

**How it showed.** 300 users in turn sent a residual scan of 800,000 rows, at three times the capacity of 1.0 a second, for 75 s. 17 queries completed, 14 of them after the load had ended. 200 got 504, and none got 429.

**Cause.** `FairLane` bounded each user's queries in the bulk lane, but not the number of users.

**Fix.** Once the lane's queue holds three queries for each slot, a query is also deferred if its user has an equal share of four for each slot. With more users than that, the share is zero. Deferred queries are admitted round-robin by user. Shares count only queries whose timeouts are within a factor of three.

**Rejected without a trial.** One limit for the whole lane would let eight long exports exclude every other user's heavy queries.

**Test.** `SchedulerSimulationTest`. [One scheduler](../admission.md#one-scheduler) has since replaced this fix.

**Cost.** A short heavy query now waits, and may get 429, while four other users' queries with a similar timeout compete for each slot. Under overload, an admitted query may have only a third of its timeout left and a quarter of a slot, so one that alone takes more than a twelfth of its timeout can still get 504.
