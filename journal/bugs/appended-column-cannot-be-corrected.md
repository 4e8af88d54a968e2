# The column of a pending PostgreSQL field could not be corrected or dropped

`operator/appended-column-cannot-be-corrected`

**Found by** a model tester of the operator's tools.

**How it showed.** A managed source was restarted with an appended field whose column has values, and the mediator was not. After the field was corrected to another column, the node stayed `recovering` with "the rows of table orders differ from those that docfed has written". If the owner instead dropped the column and the operator went back, neither file worked.

**Cause.** The first start stored a checksum that includes the pending column. After the correction, `TableChecksums` compared it with a sum over the other column. After the drop, the changed layout forced a scan that could not include the column.

**Fix.** `ChecksumSignature` records each column's field. While all tables still have their earlier columns, the sum is verified over those, and `DefinitionCheck` decides whether the edited mapping keeps the values. A withdrawn field's column is no longer part of the layout that is compared.

**Failed attempt.** Without the record of the mapping in the database, this change let a PostgreSQL copy from before a remapping be served with a stale column (`operator/old-copy-after-remapping`). So it depends on that record, and a signature of an earlier release, whose mapping the node does not know, is still verified over the current columns.

**Not fixed then.** A table that was rewritten while the node was down, and whose withdrawn column is also gone, [could not be verified](withdrawn-column-blocks-verification.md). The correction to another type was [fixed later](withdrawn-rename-is-refused.md).

**Test.** `AppendedFieldTest.opensAfterTheColumnOfAnAppendedFieldIsCorrected` and `opensAfterTheColumnOfAWithdrawnFieldIsDropped`, which failed without the fix. `refusesOtherValuesIfAColumnOfAnotherTableIsRenamedToo` keeps the case in which the node cannot compare the mappings.

**Cost.** The text of `signature` in the side table `checksums` has a new form, which is written without a scan.
