# A sorted read-only answer repeated, skipped and misordered documents

`mongo-http/read-only-order-duplicates`, `mongo-http/http-sorted-search-skips-rows`

**Found by** a model tester of MongoDB and HTTP.

**How it showed.** An owner kept changing the sort field of a few documents. One page of `ORDER BY duty LIMIT 100` listed a document twice or was out of order. On an HTTP source, one changed record cut up to 401 unchanged documents from a complete answer.

**Cause.** The order was read in slices, each in its own transaction, and only a frontier was kept. The shown values came from yet another read. The HTTP store also read the ranked values twice, so that the frontier could jump.

**Fix.** A scan in the order of a read-only field only suggests a bound (`SortBounds`). The documents within it are then read once each, in identity order, and sorted in the mediator. If they are too few, the bound is widened. A document that is omitted was beyond the bound in a state that was read. Remembering the returned ids, as a report proposed, would still miss a document that moves behind the frontier.

**Test.** `ReadOnlyDifferentialTest`.

**Cost.** About twice the subqueries for a page, and all matches are read for more than 16,000 rows. Not measured.
