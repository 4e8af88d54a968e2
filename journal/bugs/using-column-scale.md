# `JOIN ... USING` gave the merged column another scale

`sql/using-column-scale`

**Found by** a model tester of the fixes to SQL.

**How it showed.** An `INTEGER` joined with a `numeric(9, 3)` showed as `7.000`, where PostgreSQL shows `7`.

**Cause.** `FromClause.mergeColumn` ignored precision and scale when it looked for the side that has the common type. PostgreSQL counts a side with a modifier as converted, and takes the left one if both are.

**Fix.** It follows that rule.

**Test.** `PostgresConformanceTest.combinationsGiveTheSameRows`, with the statements of `CombinationGenerator.combineJoins`. It was seen to fail without the fix.

**Cost.** None.
