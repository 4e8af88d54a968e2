# A join with `VALUES` was refused under a false filter

**Id:** `clients/values-join-with-false-filter`

**Found by** a model tester of the clients area.

**How it showed.** `parties JOIN watch USING (trader_id) WHERE false` got `UNSUPPORTED_QUERY`. So did `WHERE role = ANY ('{}')`, and a `LEFT JOIN` with `AND 1 = 0`.

**Cause.** `ValuesJoin` finds the list's key among the conjuncts of the condition, which had been folded to `FALSE`.

**Fix.** A join that matches no row needs no key, and the list's columns become NULL.

**Test.** `PostgresConformanceTest.combinationsGiveTheSameRows`, with the statements of `CombinationGenerator.combineJoins`. It was seen to fail without the fix.

**Cost.** None.
