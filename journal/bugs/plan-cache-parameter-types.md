# The plan cache held far more than its limit

`access/plan-cache-parameter-types`

**Found by** a model tester of the access area.

**How it showed.** An analyst sent distinct statements such as `SELECT $32767 AS c17`, one at a time, until the mediator ran out of memory.

**Cause.** Such an entry weighed 3.5 KB, but held two lists of 32,767 types, so a cache of 16 MiB held 1.2 GB.

**Fix.** The weight includes both lists and the slots.

**Test.** `EvaluationLimitsTest.planCacheWeighsParameterTypes`.

**Cost.** None.
