# Two managed sources accepted one table

`postgres/two-sources-share-table`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** Two partitions with separate side schemas mapped the same empty table. After three creates, complete answers counted six documents, and a filter on one partition returned the other's rows.

**Cause.** The second node took the first one's trigger `docfed_guard` for its own, and so skipped the adoption's checks.

**Fix.** A table or partition whose guard calls a function of another side schema is refused, also by `config check`.

**Test.** `SideSchemaTest.refusesTableOfAnotherSource`.

**Cost.** None.
