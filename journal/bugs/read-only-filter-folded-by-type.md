# A comparison that the field's type decided hid an invalid row

`clients/read-only-filter-folded-by-type`

**Found by** a model tester of the clients and connectors.

**How it showed.** Read-only PostgreSQL had 1.005 in a `DECIMAL(9,2)` field and 1e20 in a `BIGINT` field. `total = 1.005` and `total > 1.001 AND total < 1.009` missed the first row, and `serial < 10000000000000000000` matched the second.

**Cause.** The planner converted the constant to stored values, and folded an empty or full range without asking the source.

**Fix.** For a numeric field of a read-only source, a comparison with a constant that is none of its values becomes the enclosing range and a residual. An `IN` list, a required binding, and a range between two adjacent valid values (`total > 1.00 AND total < 1.01`) are still folded.

**Test.** `FilterNormalizerTest`.

**Cost.** The mediator rechecks the rows of such a comparison.
