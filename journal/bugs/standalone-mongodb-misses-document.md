# MongoDB without snapshots missed and tore updated documents

`mongo-http/standalone-mongodb-misses-document`

**Found by** a model that read the manual's warnings, and reproduced by the model developer of the fix.

**How it showed.** A standalone server held 200,000 nested orders. Its owner flipped 20 of them between "held, parcel intact" and "free, parcel lost", each with one atomic update. Of 20 complete answers each, these were wrong:

| Query | Before | After |
|---|---|---|
| `OR` of two header fields | 8 | 0 |
| `OR` of the header and the array | 18 | 0 |
| count of an `AND` that no state satisfies | 12 | 0 |
| lookup, with a header and items of different states | 10 | 0 |

A range search was right, because the server chose the identity's index. With only an index on the updated field, a test that pauses the server missed the document, or failed because it came twice. No unchanged document was missed or repeated.

**Cause.** Each operand and each fragment was its own `find`, even within one MongoDB document. And a cursor yields, so an update can move an index entry across it.

**Fix.**

- `SnapshotlessScanner` answers several scans with one `find`. An `OR` on one collection uses that, and so do fetches and conjunctions of nested documents. These are exact for any number of updates.
- `StableIndexes` hints an index whose keys cannot change while the document matches: the identity, the item's key, `_id`, and fields that the filter limits to one value. Without one, it hints the natural order.
- Separate collections get the [repeated reads](http-or-across-endpoints-misses-document.md) of HTTP sources.

**Options that were not built.** Snapshot reads and transactions need a replica set. `fsyncLock` would stop the owner's writes. Repeating a subquery until the server's write counter stays the same would never end on a busy database.

**What remains** is [a change between the reads of several MongoDB documents](snapshotless-change-undone-between-reads.md), and scans of a view.

**Test.** `StandaloneReadTest` applies the update at each yield of the server in turn. Eight of its eleven cases failed without the fix, and the other three check the choice of index. `ReadOnlyConformanceTest` now also runs on a standalone server.

**Cost.** One `listIndexes` for each subquery and collection, and an `explain` if several indexes qualify. Ranges, lists and `OR` can no longer use their fields' indexes. On the data above, the server had chosen the identity's index anyway. Medians of five queries, in one run: a lookup 23 ms before and after, an equality 890 and 1,216 ms, a range 1,040 and 739 ms, an `OR` 1,816 and 1,151 ms. Replica sets are not affected.
