# A proxy's retry skipped a page of a single-use cursor

**How it showed.** A service advanced its scan with each request, and failed once after it had advanced. A proxy repeated the request. With `stable_cursor: true` and no `total`, a complete answer had 40 of 50 rows.

**Cause.** docfed counted its own transmissions of each request, and cannot see a proxy's.

**Fix.** Such a cursor needs `total`, which reveals any lost page. The counter is deleted. Without `total`, an endpoint's first cursor is requested twice, and the query is refused unless both responses share a record. See the [proofs](../read-proofs.md).

**Test.** `CursorRetryTest.refusesASingleUseCursorWithoutATotal`, and the `PROXY_RETRY` case of `readsAllRowsOfASingleUseCursor`.

**Cost.** One request for each endpoint and process.
