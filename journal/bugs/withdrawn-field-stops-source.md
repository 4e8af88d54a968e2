# Going back after a failed edit stops a PostgreSQL source

`operator/withdrawn-field-stops-source`

**Found by** a model tester of the operator's tools.

**How it showed.** Append a field whose column has values, over two managed PostgreSQL partitions. `cluster up` restarts north, and fails at south, whose column has an invalid value. Run `cluster up` with the earlier file, as the manual says. North stays `recovering`: "the rows of table orders differ from those that docfed has written ... restore the database". No row has changed. Neither file now starts the cluster. The control (north's column is NULL) passes.

**Cause.** The first open stores a checksum over the new column. With the earlier file, `WriteGuard.installRowTriggers` recreates the row trigger, which changes `guardVersions` and forces a scan. `TableChecksums.sumHashesAsOf` can only sum the columns that are mapped now, so the sum lacks the withdrawn column.

**Fix.** If the mapping has lost columns, a trigger that the node has replaced causes no scan. A table that was rewritten, or whose guard was disabled, since its last check must first be opened with the edited file.

**Test.** `AppendedFieldTest.opensAfterAFieldWithValuesIsWithdrawn`, which failed before the fix.

**Cost.** None.
