# A document's aggregate was computed again for each of its items

`sql/item-aggregate-quadratic`

**Found by** a model tester of the SQL area.

**How it showed.** With a dossier of 100,000 line items, `line_items JOIN (SELECT dossier_id, max(duty) AS highest FROM line_items GROUP BY 1) t USING (dossier_id) WHERE duty = highest` ran into its timeout. So did similar queries with `avg`, `min` or `IN`.

**Cause.** The planner inlines such a value as an aggregate or `EXISTS` over the collection, which the interpreter evaluated for every joined row.

**Fix.** `EvaluationContext` keeps the value until the next document, if it took at least 64 items and reads no outer item. It is reused only while the parameters that it reads are equal. For a self-join or a correlated subquery, `ItemIndex` sorts the items by the equalities and one range of the condition. It is reserved from the memory budget, and the nested loop remains if it does not fit.

**Test.** `EvaluationLimitsTest.aggregateOfADocumentIsComputedOnceForAllItsRows`. It also passes without the fix, so `workOfASelfJoinIsNotQuadratic` counts slices of work instead.

**Limit.** No order of the items answers an arbitrary condition on two of them, so a join by `OR`, `<>` or an expression of both sides compares every pair, as in PostgreSQL. It ends at the timeout, and `docs/sql.md` says so.

**Cost.** Not measured.
