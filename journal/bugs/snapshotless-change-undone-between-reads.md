# A source without snapshots can show a state that never existed

`mongo-http/snapshotless-change-undone-between-reads`. **Fixed**, by refusing such reads.

**Found by** the model developer of the fixes for [HTTP endpoints](http-or-across-endpoints-misses-document.md) and [standalone MongoDB](standalone-mongodb-misses-document.md), as what they leave open.

**How it shows.** An order is always held or has a lost parcel. Its owner frees it whenever the orders are read, and holds it whenever the parcels are. A complete answer to "held or lost" lacks it.

**Cause.** No response has both fragments.

**Attempt.** Those fixes repeat the reads, which detects one change of several fragments.

**Why no fix is possible.** Every response about orders says "free", and every one about parcels says "intact". So does a service that never changes and has a free order with an intact parcel, for which the empty answer is right. Any sequence of requests gets the same responses from both. A client is therefore wrong for one, or refuses every query that reads two endpoints.

The same holds for any two rows of a document that no single response has: items on different pages or in the lists of different values, and items that are separate MongoDB documents. A query that reads only that fragment reads it once, so there a change of two such items is enough. A second read would double every scan, and leave the argument intact.

A MongoDB view gets no index hint, because its pipeline can compute a property from any other. An update can therefore still move a document across a view's cursor. This was not reproduced.

**Test.** The script `snapshotless-change-undone-between-reads`.

## The fix

The argument above leaves one right client: the one that refuses. Repeated reads are gone, and several fragments are read together only with one of the [proofs](../read-proofs.md): one response, a document version, or declared immutability. A view now gets an index hint too. `StandaloneReadTest.findsADocumentWhoseIndexEntryMoves` covers views, and `UnprovenReadTest` and `SeveralEndpointsTest` replace the script, which showed the bug before the fix.
