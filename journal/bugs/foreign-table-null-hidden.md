# NOT NULL on a foreign table was trusted

`clients/foreign-table-null-hidden`

**Found by** a model tester of the clients and connectors.

**How it showed.** A foreign table declared `amount int NOT NULL`, and the remote table had a NULL. `amount <> 5` and `sum(amount)` skipped the row in complete answers.

**Cause.** PostgreSQL does not enforce the declaration, but `CatalogTable` omitted the checks because of it.

**Fix.** The constraint is trusted only if neither the table nor a partition is foreign. That alone failed for a foreign partition, where `IS NULL` still found no row, so the check of such a column uses `num_nulls`, which the planner cannot refute by a constraint.

**Test.** `ValueCheckTest.ignoresNotNullConstraintOfAForeignTable`.

**Cost.** Foreign tables are checked like nullable columns.
