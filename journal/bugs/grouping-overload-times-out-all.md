# Under an overload of medium queries, nearly all admitted ones time out

`core/grouping-overload-times-out-all`.

**Found by** a model tester of the core.

**How it shows.** On 4 cores and without a view, one user sends a grouping of 300,000 documents, which takes 0.35 s alone. No answer is wrong, and the service recovers afterwards.

| Load | 200 | 429 | 504 | Another user's slowest lookup |
|---|---|---|---|---|
| 30/s for 20 s, timeout 10 s | 1 | 241 | 358 | 6.7 s |
| The same again | 3 | 255 | 342 | 7.3 s |
| 15/s for 45 s, timeout 30 s | 74 | 574 | 27 | 10.8 s |
| 1/s for 20 s | 20 | 0 | 0 | below 0.1 s |

**Cause**, from reading the code. The query stays below `Ticket`'s bulk thresholds for most of its work, so it is not deferred. `FairLane.expireLease` takes any query older than 1 s for one that waits for a hung source, and admits another, up to seven more for each slot. `OverloadDetector` needs completions to stop that, and there are none before the timeouts.

**Fix.** [The scheduler](../admission.md#one-scheduler) moves a query to the heavy level by its slot time once it has done some work, and each step renews its lease. The same load gave 26 answers, 574 times 429 and no 504, and the other user's slowest lookup took 0.07 s.

**Test.** `SchedulerSimulationTest.overloadOfAnyCostIsRefusedAndDelaysNoLookup` and `FairLaneTest.keepsTheSlotOfARequestThatMakesSteps`. `GroupingOverloadTest` sends the load above to a real mediator, so it also covers the classification of requests.
