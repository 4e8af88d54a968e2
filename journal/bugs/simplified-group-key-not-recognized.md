# A simplified use of a group key was refused

**Id:** `sql/simplified-group-key-not-recognized`

**Found by** a model developer who read the planner and compared it with PostgreSQL.

**How it showed.** `SELECT NOT b, count(*) FROM (SELECT weight IS NOT NULL AS b FROM dossiers) t GROUP BY b` failed with 42803. So did `b AND count(*) > 1` for a `BETWEEN`, a comparison of the key `lodged_at AT TIME ZONE 'UTC'`, and a correlated subquery that read a grouped field of an item.

**Cause.** Keys are matched after the analysis has cancelled double negations and casts in UTC, and has flattened `AND` and `OR`. Keys within a subquery were not matched.

**Fix.** `GroupingBuilder.rewrite` recognizes these forms.

**Test.** `PostgresConformanceTest.combinationsGiveTheSameRows`, with the statements of `CombinationGenerator.combineGroupKeys`. It was seen to fail without the fix.

**Cost.** None.
