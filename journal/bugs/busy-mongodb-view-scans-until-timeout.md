# The lookup of a busy document scans a MongoDB view until the timeout

`mongo-http/busy-mongodb-view-scans-until-timeout`. **Fixed.**

**Found by** a model tester of the fix that limits unindexed lookups to ten reads.

**How it shows.** A read-only source maps two views of a standalone MongoDB. The items' collection has 200,000 rows and no index on the identity, and its owner keeps updating one order's header and item. A lookup of that order got 504 after its timeout of 25 s. With the collections mapped instead, it got 502 with the cause after 2.9 s.

**Cause.** A view lists no indexes, so `SnapshotlessScanner` cannot tell that its lookup is unindexed, and allows 500 reads.

**No fix was built.** Ten reads for every view would fail lookups in indexed views that succeed now. A limit on the elapsed time is untried. It needs an injected clock, or `StandaloneReadTest.fetchFailsAfter500ReadsOfCollectionsThatAlwaysChange` would depend on the machine's speed.

**Test.** The script of this name, which is expected to fail.

## The fix

Nothing is read repeatedly any more. That lookup has none of the [proofs](../read-proofs.md), so it is refused before any scan. `StandaloneReadTest.refusesOnlyTheReadsOfSeveralMutableCollections` replaces the script.
