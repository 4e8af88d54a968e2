# A MongoDB view with a collation cannot be queried

`mongo-http/mongodb-view-with-collation-fails`. **Fixed.**

**Found by** a model tester of the clients and connectors area.

**How it showed.** A read-only source maps a view with the collation `{locale: de}`. `config check` accepted it, and all 41 queries got 502 with code 167.

**Cause.** Every scan used the `simple` collation, and MongoDB refuses to override a view's.

**Partial fix.** Such a view is read under its own collation. The node tests every row again, so a filter only has to match a superset. An equality does, and a prefix pattern ignores collations. Ranges of strings and filters on string codes are not pushed down: with the latter, a test showed that the unknown code `u` was skipped as `U`, without an error.

**What remains.** Under the view's collation, string ids and keys have another order, and their ranges omit rows. `config check` and queries refuse such a view, and name the cause and the remedy. A sort in the node was not built, because each page would read the whole view, and hold it in memory or on disk.

**Test.** `ViewCollationTest` and `StandaloneReadTest.checkRefusesAViewWithACollationOnlyIfItsIdentityIsAString`, which failed without the fix. The script of this name passed with its numeric id, and now has a string id to show what remains.

**Cost.** One `listCollections` for each fragment, in the first subquery and after a failed one. The result is cached, so the first subqueries fail if a view gets a collation while the node runs. Filters that are not pushed down read more of the view.

## String ids and keys

`CollatedViewCursor` sorts in the node without holding the view. It streams the matching ids and keeps the first 2,000, then eight times as many in each further listing, up to 128,000. It reads their documents in batches of 1,000 ids, and drops those that only the collation made equal. A lookup by id needs no listing.

Running the view's pipeline on its collection with the `simple` collation was rejected: it changes what the pipeline's own stages match, and needs a privilege on that collection.

`ViewCollationTest.readsStringIdsAndKeysInBinaryOrder` failed without the fix, and replaces the script.
