# The audit log did not name the document of a preview

`access/audit-preview-omits-document`. Found by a model tester of the access area.

**How it showed.** A preview of `drop` returned a whole document, and its record had no parameters. A next page had no statement, and a catalog query no parameters.

**Cause.** These records were written before the body or the cursor was decoded.

**Fix.** A preview is audited once it is parsed, like an amendment. A next page is recorded with its cursor's statement and parameters, and a catalog query with its parameters.

**Test.** `AuditTest.startedRecordNamesSnapshotAmendmentAndToken` and `startedRecordNamesStatementOfNextPageAndParametersOfCatalogQuery`.
