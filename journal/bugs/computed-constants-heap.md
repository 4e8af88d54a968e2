# A filter's values exhausted the mediator's heap

`access/computed-constants-heap`, `access/repeated-parameter-heap`

**Found by** a model tester of the access area.

**How it showed.** An analyst sent `status IN (x || '0', x || '1', ...)` with 2,000 values, where `x` was a computed constant of 1,000,000 characters, or used one parameter of 900,000 characters in 2,000 comparisons. The mediator exited with `OutOfMemoryError`, also for `EXPLAIN`.

**Cause.** Constants became filter values without a limit or a reservation. Each subquery and each line of a plan then had its own copy.

**Fix.** `FilterExtractor` counts every text once for each use, reserves it from the request's budget, and refuses a filter beyond 16,777,216 characters. A request to a view node is limited to 32 MiB. Plans abbreviate a text in an expression to 200 characters. The copies for several shards are not reserved separately.

**Test.** `FilterValueLimitTest`, `EvaluationLimitsTest.planAbbreviatesLongValues`.

**Cost.** Such statements get `LIMIT_EXCEEDED`.
