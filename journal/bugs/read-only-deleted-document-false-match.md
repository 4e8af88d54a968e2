# A deleted read-only document matched NOT EXISTS

`clients/read-only-deleted-document-false-match`

**Found by** a model tester of the clients and connectors.

**How it showed.** An owner deleted orders together with their items, in one transaction. `SELECT order_id ... WHERE NOT EXISTS (items)` returned such an order in 17 to 27 of 183 runs, as did counts and sums.

**Cause.** One subquery listed the id. `DocumentFilter` then fetched only the filter's fields, so a deleted document read as one with empty collections.

**Fix.** `Projection.needsExistenceCheck` holds for a fetch that reads a read-only source of the root, but no field of the root. `DocumentFilter` and `RecheckedFetch` then read the header in the same subquery. This is in the mediator, so it covers every store.

A pushed count or sum had the same mistake: it counted the items that an owner had left after deleting a header. Its subquery now selects the header too.

The `FullScanOperator` that `SearchBuilder` adds outside its plans was suspected as well. It decides existence only if the caller fetches the root, and `RecheckedFetch` applies the filter to that fetch, so it needed no change.

**Test.** `ReadOnlyDeletionTest` runs 156 statements with every pattern of two states over five subqueries. All three of its cases failed without the fix. The tester's script then found no false match in 141 runs of each statement.

**Cost and limits.** Such a filter also reads the headers of its candidates, which at an HTTP service takes further requests. Not measured. A source without transactions reads the header and the items separately, so a deletion between those two reads still tears the document.
