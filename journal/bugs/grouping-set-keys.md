# Grouping sets kept an omitted key, or lost the rows of a set-returning key

Fixed.

**Found by** a model tester of queries.

**How it showed.** `SELECT 'imports' AS kind, port, count(*) ... GROUP BY ROLLUP (kind, port)` gave its subtotal twice, and no total. Two columns with one definition, such as both identities of a join, were omitted together. With `unnest(tags)` as a key, the total counted documents instead of elements.

**Cause.** Keys were identified by their definitions, after derived tables had been inlined, and a literal was never taken for a key. A set that omitted a set-returning key also dropped the expansion.

**Fix.** In a query with grouping sets, each input column and each constant output column is wrapped in an expression of its own until the sets are built. Constant folding then removes the wrappers, so sources still compute the groups. A set that omits a set-returning key counts it in an unused aggregate, which keeps the expansion.

The same tester found that a table of `WITH RECURSIVE` did not see the later ones, and read a stored table of that name. All see each other now, and mutual recursion gets `0A000`.

**Test.** `PostgresConformanceTest.combinationsGiveTheSameRows`, "grouping set keys", compares 54 statements with PostgreSQL. It failed without the fix. Its first version also had a `HAVING` and an `ORDER BY` directly on such keys, where PostgreSQL 15 itself returns rows that fail the condition, or does not sort.
