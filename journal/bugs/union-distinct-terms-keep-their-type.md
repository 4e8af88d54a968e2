# The terms of a `UNION` kept their type before a floating-point `UNION ALL`

**Id:** `sql/union-distinct-terms-keep-their-type`

**Found by** a model tester of the sql area, who tested the fix of [list and union types](list-and-union-types.md).

**How it showed.** `SELECT weight FROM dossiers UNION SELECT quantity FROM line_items UNION ALL SELECT 0.5::float8` had the type `INTEGER`, and dividing its column failed with `XX000`. With `1::real` as the last term, `GROUP BY` gave two groups for 1. No release had this. Separately, in `SELECT date '2026-01-01' UNION ALL SELECT '2026-01-02 10:00' UNION ALL SELECT timestamp '2026-01-03 10:00'`, the string kept its time, while PostgreSQL reads it as a date.

**Cause.** The earlier fix removed the duplicates in the leading terms' own type, but did not convert the result. A string took the type of all terms.

**Fix.** `QueryAnalyzer` unifies the leading terms, removes their duplicates, and unifies the result with the other terms. `DerivedTables` gives a string the type of the terms before it.

**Test.** `PostgresConformanceTest.combinationsGiveTheSameRows`, with the statements of `CombinationGenerator.combineUnionTypes`. It was seen to fail without the fix. Afterwards, 3,693 random unions agreed with PostgreSQL in UTC.

**Cost.** As in PostgreSQL, a later term no longer makes the earlier ones valid, so `SELECT 1 UNION ALL SELECT '1.5' UNION ALL SELECT 2.5` is an error. So is a `UNION` of two NULLs that a `UNION ALL` with a number follows.
