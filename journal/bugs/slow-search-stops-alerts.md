# One slow search or failing commit stopped the alerts of all users

Fixed. Model testers of the core, of limits and of mirrors found these.

**How it showed.** With two mediators, no alert followed a search that needed over 3 s for one document. A commit whose evaluation threw had the same effect, such as one beside an invalid row of a dropped collection.

**Cause.** The lease was renewed only between searches, so the mediators took the batch from each other forever. A failed batch was repeated without a limit. All users shared one timeout for each document, and its `resynchronize` went to users who could not see that document.

**Fix.** Each slice of work renews the lease. A mediator that has lost the lease doubles its takeover timeout until the position advances, which covers slow calls too. A timer was rejected, because it would keep a hung evaluator's lease. `EvaluationBudget` charges slow searches to their owner, and hidden versions are not evaluated. A batch that fails three times for another cause than an outage is logged and replaced by a `resynchronize`. `InvalidRowCheck` ignores the rows of dropped collections.

**Remains.** A slow search still delays the others, by at most 5 s at once and a twentieth of the time.

**Tests.** `AlertLimitsTest.slowSearchStopsNoOtherAlertAndDisclosesNoHiddenDocument`, `LiveFeedTest.invalidRowOfADroppedCollectionFailsNoEarlierVersion`, `EvaluationBudgetTest`, and `AlertSimulationTest.batchThatAlwaysFailsIsReplacedByAResynchronization` and `replacedEvaluatorGivesItsSuccessorMoreTimeForTheSameBatch`.
