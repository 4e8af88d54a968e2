# Items without a row in their source's header table were missing from sums and backups

`postgres/items-without-header-part-lost`. Found by a model tester of the PostgreSQL area.

**How it showed.** A PostgreSQL source held a nullable header field and a collection, and a document had items but no row for that field. `SELECT *` showed two payments of 60, but `sum(amount)` was 60. A backup succeeded without them, and a restore lost them.

**Cause.** For a selection without atoms, `SelectionQuery` read only the header's table. Exports list their ids that way.

**Fix.** That shortcut now applies only to the root and to partitions (`MappedTable.listsAllDocuments`). An export reads with `includesHiddenRows`, so it also holds the items without a header of any managed source: a create that joins them may be replayed after a restore. A database with only such rows no longer counts as empty, except where an earlier release has recorded it so.

**Test.** `OrphanRowsWriteTest.itemsCountWithoutTheirSourcesPartOfTheHeader` and `exportHasTheRowsWithoutAHeader`.

**Cost.** Such a source's listings and exports read all its tables. Backups of earlier releases still lack those items.
