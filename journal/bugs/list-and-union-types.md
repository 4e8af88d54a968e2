# Lists and unions converted their values to other types than PostgreSQL's

**Id:** `sql/list-and-union-types`

**Found by** a model developer who read the planner and compared it with PostgreSQL.

**How it showed.** `rebate::real = ANY (ARRAY[0.1234, 1.1234])` matched 139 rows instead of 0, and `released_on IN ('2026-03-29 10:00', lodged_at)` 1 instead of 9. `SELECT 16777217 UNION SELECT 16777216 UNION ALL SELECT 1::real` had 2 rows instead of 3. `'-0'::float8` lost its sign.

**Cause.** The operand and all values of a list, or all terms of a union, took one common type. PostgreSQL does that only for the constants of `IN`. It types an array or `VALUES` by its own elements, compares rows one by one, and unifies the terms of a union from left to right. Floating-point text was parsed as a decimal, which has no negative zero.

**Fix.** `PredicateAnalyzer`, `DerivedTables` and `QueryAnalyzer` follow these rules, and `SqlValues` keeps the sign.

**Test.** `PostgresConformanceTest.combinationsGiveTheSameRows`, with the statements of `CombinationGenerator.combineListTypes`. It was seen to fail without the fix.

**Cost.** None.
