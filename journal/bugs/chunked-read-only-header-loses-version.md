# A read-only document above 16 MiB had `_version` 0

`clients/chunked-read-only-header-loses-version`

**Found by** a model tester of the clients area.

**How it showed.** A read-only PostgreSQL source held the header and 20 MB of items of a document that was amended in a managed source. `GET /v1/documents` and `SELECT *` returned the amended items with `_version` 0, and `SELECT _version` returned 1. As `expected_version`, the 0 got 409 however often the client read again. With 10 MB the version was right.

**Cause.** A regression from [reading such a document in chunks](large-read-only-document-torn.md). `VersionOverlay` fills in the version of decoded results, and a chunk is opaque bytes.

**Fix.** `ReadOnlyFetches` gives the assembled document the version of the truncated result that preceded the chunks. That result has passed the overlay, the version floor and the node's check of a source that becomes managed, and the version depends only on the snapshot. If it had no header row, it is read again.

**Test.** `ReadOnlyHeaderAmendmentTest.documentThatIsReadInChunksShowsTheNewVersion`, which got 0 before the fix. No test covers the second read.

**Cost.** One more copy of the document in the mediator's memory.
