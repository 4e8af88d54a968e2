# `string_agg` ignored the order of a sorted derived table

**Id:** `sql/string-agg-ignores-subquery-order`

**Found by** a model tester of the sql area.

**How it showed.** `SELECT string_agg(mrn, ',') FROM (SELECT mrn FROM dossiers ORDER BY mrn) t` joined the values in descending identity order.

**Cause.** A grouped query dropped its input's sort keys.

**Fix.** A `string_agg` without `ORDER BY` takes the sort keys of its query's only table.

**Test.** `PostgresConformanceTest.combinationsGiveTheSameRows`, with the statements of `CombinationGenerator.combineOrders`. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
