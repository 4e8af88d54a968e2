# An edit that replaced a constant and remapped a later field stopped a PostgreSQL source

`operator/remap-with-replaced-constant`

**Found by** a model tester of the operator's tools.

**How it showed.** One `cluster up` changed `total: {constant: 7}` to a column of sevens, and `reference` to an equal column. The check passed, and the restarted node stayed `recovering` with "the rows of table orders differ from those that docfed has written". Two separate edits worked.

**Cause.** If a name had changed, `TableChecksums` matched the stored sum's columns by position, which the former constant had shifted.

**Fix.** `ChecksumSignature` matches them by field. A signature of an earlier release has no fields, and gets them from [that release's mapping](earlier-database-has-no-mapping.md).

**Test.** `AppendedFieldTest.opensAfterAConstantIsReplacedAndALaterFieldIsRemapped`, for a copied and a renamed column. Both failed without the fix.

**Cost.** See [appended-column-cannot-be-corrected](appended-column-cannot-be-corrected.md).
