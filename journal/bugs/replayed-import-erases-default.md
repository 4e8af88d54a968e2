# A replayed import writes NULL into a column that was mapped later

`operator/replayed-import-erases-default`

**Found by** a model tester of the operator's tools.

**How it showed.** A managed PostgreSQL table has an unmapped `channel DEFAULT 'web'`. Take a `pg_dump`, import a document, append the field `channel`, and restore the dump. The import first gave the row 'web'; its replay from the log writes NULL. The adoption checksum then fails, and the node stays `recovering` ("lacks the values that shard office adopted"), although the dump and the log hold everything. A forced adoption would keep the NULL. 2 of 2 runs; the control (a create instead of the import) recovers.

**Cause.** `LogFollower.stageLoggedImport` stages the logged rows under the current mapping, so all mapped columns are inserted. Only `RowUpsert` omits the columns that a row predates.

**Fix.** `CopyLoad` omits the columns that an imported row predates, so the staging table's defaults fill them.

**Test.** `AppendedFieldTest.importThatPrecedesAFieldTakesItsDefault`, which failed before the fix.

**Cost.** None.
