# A `VALUES` list's interval key took the other side's form

**Id:** `sql/values-join-interval-key`

**Found by** a model developer who read the planner and compared it with PostgreSQL.

**How it showed.** After `JOIN (VALUES (interval '24 hours'), (interval '48 hours')) v (k) ON k = weight * interval '1 day'`, `k` was `1 day` instead of `24:00:00`.

**Cause.** `ValuesJoin` replaced a key column by the value that it equals, but equal intervals can have different components.

**Fix.** An interval key is looked up in the list, like a number.

**Test.** `PostgresConformanceTest.combinationsGiveTheSameRows`, with the statements of `CombinationGenerator.combineJoins`. It was seen to fail without the fix.

**Cost.** None measured.
