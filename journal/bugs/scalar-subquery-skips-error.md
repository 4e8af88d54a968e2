# A scalar subquery with two rows failed only for some constants

**Id:** `leads/scalar-subquery-skips-error`

**Found by** a model tester who followed leads.

**How it showed.** For an order with the amounts 10 and 20, `WHERE (SELECT amount FROM o.items) = 99` gave no rows, and `= 10` gave the promised error.

**Cause.** `ImpliedFilters` added `EXISTS (amount = 99)`, which excluded the document before the subquery ran.

**Fix.** The implied filter now also admits documents with several such items, unless the subquery fixes the item's key or has `LIMIT 1`.

**Test.** `PostgresConformanceTest.bothRefuseInvalidStatements`. It was seen to fail without the fix.

**Cost.** Such a search also needs the item counts, so it can read more documents.
