# An aggregate before `IN`, `ANY` or `ALL (correlated subquery)` took another group's value

**Id:** `sql/aggregate-in-correlated-subquery`

**Found by** a model tester of the sql area.

**How it showed.** `SELECT dossier_id FROM payments p GROUP BY dossier_id HAVING sum(amount) > ALL (SELECT duty FROM line_items l WHERE l.dossier_id = p.dossier_id)` gave 47 rows where PostgreSQL gave 153. In the select list, such a test split groups.

**Cause.** The subquery becomes an `Exists` that contains the aggregate's slot. `GroupingBuilder` made all of it a group key, and keys are evaluated before the aggregates.

**Fix.** A grouping with such a key is always replaced by aggregates over the document's items, and `DocumentGrouping` now substitutes those into the keys. Where that is impossible, as with a second key from the items or two collections, the statement is refused as unsupported.

**Test.** `PostgresConformanceTest.combinationsGiveTheSameRows`, with the statements of `CombinationGenerator.combineAggregatesWithSubqueries`. It was seen to fail without the fix.

**Cost.** The forms that cannot be replaced are refused. They gave wrong answers before.
