# One update of two endpoints hid, tore or falsely matched a document

`mongo-http/http-or-across-endpoints-misses-document`

**Found by** a model that read the manual's warnings, and reproduced by the model developer of the fix.

**How it showed.** A service changed an order from "held, parcel intact" to "free, parcel lost", or back, once, before each of 16 requests in turn. Of these 32 complete answers, 3 lacked the order for "held or lost", 1 counted it for "held and lost", and 2 lookups mixed both states. None did after the fix.

**Cause.** Each endpoint was read once, by the listing and by the fetch that decides the filter.

**Fix.** For a scanner without `readsOneState`, which includes MongoDB without snapshots:

- `FindAnyScan` reads the fragments in the order A, B, A. All are then read before any single update, or all after it.
- `SelectionScan` tests a conjunction in the same order.
- `RepeatedFetch` reads a document until two reads agree. A field such as a signed URL differs in every response, so three reads in which only one fragment differs are accepted too: the others were the same before and after the second. [Too many reads](snapshotless-busy-document-fails.md) without agreement are a `SOURCE_ERROR`.

**What remains** is [a change that is undone between the reads](snapshotless-change-undone-between-reads.md).

**Test.** `SeveralEndpointsTest`, in which five of twenty cases failed without the fix.

**Cost.** A lookup of two endpoints takes 4 requests instead of 2, and the `OR` above 12 instead of 7. A query fails if it reads two fragments of a document that both differ in every response.
