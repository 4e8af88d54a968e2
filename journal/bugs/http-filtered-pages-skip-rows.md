# Page numbers skipped a row of a filtered list

`mongo-http/http-filtered-pages-skip-rows`

**Found by** a model tester of the MongoDB and HTTP stores.

**How it showed.** A service never removed records, so `monotonic: true` held. While `?status=OPEN` was read, its owner closed, reopened and closed dossiers between requests. Dossier 32, which was open throughout, was missing from a complete answer.

**Cause.** The second read of a page proves adjacency only for a monotonic list, and a list that is filtered by a mutable field is not one.

**Fix.** With page numbers, a filter is sent only with `immutable: true`. A required binding must be sent, so its list is read until two successive attempts find the same rows, as is a filtered list with offsets and pages of one record. That is no proof: the same updates at the same requests of both attempts would pass.

**Test.** `PagingTest.losesNoRowOfAListThatIsFilteredByAMutableField`.

**Cost.** Without `immutable: true`, the node reads the unfiltered list, which `max_rows` bounds. A mutable binding doubles the requests.
