# A join with one row dropped a derived table's order

`sql/sorted-table-loses-order-in-join`

**Found by** a model tester of the fixes to SQL.

**How it showed.** With `WITH s AS (SELECT ... ORDER BY port), c AS (SELECT ',' AS mark)`, `SELECT string_agg(id, mark) FROM s, c` joined the values in descending identity order. PostgreSQL keeps the order of `s`.

**Cause.** `FromClause` dropped the order at every join.

**Fix.** Only a second table of several rows drops it.

**Test.** `PostgresConformanceTest.combinationsGiveTheSameRows`, with the statements of `CombinationGenerator.combineOrders`. It was seen to fail without the fix.

**Cost.** Such a statement now sorts its rows.
