# One invalid value failed every query of an HTTP source

`clients/http-unselected-invalid-value`

**Found by** a model tester of the clients and connectors.

**How it showed.** One record had `"placed": "0000-00-00"`. `SELECT customer` and a query for another id both got `SOURCE_ERROR`.

**Cause.** Every field of every record was converted while its page was parsed.

**Fix.** Only the scan's fields of the ids that it selects are converted. The other values stay JSON for the comparison of pages. `config check` converts all fields itself.

**Test.** `InvalidRecordTest.failsOnlyTheReadsThatDependOnAnInvalidValue`. `HttpStoreTest.reportsInvalidResponse` expected a count to fail for a field that it did not read; it now fetches all fields, and expects the same errors.

**Cost.** None.
