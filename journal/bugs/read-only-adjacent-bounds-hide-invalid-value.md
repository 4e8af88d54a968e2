# Adjacent bounds and IN lists hid an invalid value

`mongo-http/read-only-adjacent-bounds-hide-invalid-value`

**Found by** the model developer of read-only-filter-folded-by-type.md, as what that fix left open.

**How it showed.** A read-only source held 1.005 in a `DECIMAL(9,2)` field. `total > 1.00 AND total < 1.01` and `total IN (1.005, 10)` gave complete answers without the row.

**Cause.** The planner converted the constants to valid values, and found nothing to ask any store for. It did so for `<>`, dates, item filters, pushed aggregates and required bindings too.

**Fix.** `EnclosingFilters` records the gaps between valid values that a filter's bounds enter. A second bound from the other side, or a constant within a gap, becomes an enclosing range and a residual. Only an HTTP source's bindings are exempt, because they are asserted valid. Widening every strict bound would be simpler, but no source could then count `total > 100`.

**Test.** `FilterNormalizerTest.readsTheValuesBetweenAdjacentBounds` and `readsAnInvalidValueOfAnInList`, which failed before. The script on MongoDB, and eight such queries on PostgreSQL, now get 502.

**Cost.** The mediator rechecks such filters, including `n <> 1 AND n <> 2`. Not measured. A constant that does not fit a database's required binding needs the range capability to bind it.
