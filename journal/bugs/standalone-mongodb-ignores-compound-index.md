# A lookup without snapshots ignored a compound index

`mongo-http/standalone-mongodb-ignores-compound-index`

**Found by** a model tester of the fixes to reads.

**How it showed.** A standalone server held 2,000,000 items with the index `{id: 1, created: -1}`. In one run, a lookup took 4.3 s instead of the previous release's 0.06 s, and 32 lookups 43 s instead of 1.8 s.

**Cause.** A regression from [using only stable indexes](standalone-mongodb-misses-document.md). Each lookup scanned the collection.

**Fix.** `SnapshotlessScanner` finds the `_id` values with the unstable index, reads the documents by `_id`, and searches again. It accepts the read only if that search finds no new value. After three attempts, or with 50,000 values, it scans the collection.

**Rejected.** The union of two reads would mix the old and new items of a replaced collection.

**Test.** `StandaloneReadTest.lookupUsesAnIndexWithAMutableKeyAfterTheIdentity` failed without the fix. `fetchesAnItemWhoseIndexEntryMovesWithinItsDocument` applies an update at each yield of the server.

**Cost.** Three queries for each scan. Unlike a scan of the collection, this misses an item if an update moves its index entry behind the cursor in both searches, each time while the server yields among that document's items. That is a case of [several changes between the reads](snapshotless-change-undone-between-reads.md), and was not reproduced. A search without ids still scans the collection.
