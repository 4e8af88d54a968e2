# `JOIN ... USING` gave the merged column the wrong position and type

**Id:** `sql/using-column-order-and-type`

**Found by** a model tester of the sql area.

**How it showed.** `SELECT * FROM parties JOIN watch USING (trader_id) ORDER BY 1` sorted by `dossier_id`. With an `INTEGER` field `USING` decimals, `weight / 2` was 0 instead of 0.5.

**Cause.** `USING` only hid the right column.

**Fix.** `Scope` keeps the list of the join's columns, from which it resolves `*` and unqualified names. `USING` replaces both sides by one column of their common type, at the start of the tables since the last comma.

**Test.** `PostgresConformanceTest.combinationsGiveTheSameRows`, with the statements of `CombinationGenerator.combineJoins`. It was seen to fail without the fix.

**Cost.** `SELECT *` over such a join has its columns in PostgreSQL's order now.
