# A document whose fragments keep changing cannot be read without snapshots

`mongo-http/snapshotless-busy-document-fails`. **Fixed** for services with a document version.

**Found by** a model tester of the fixes to reads.

**How it shows.** Two endpoints sign a new URL in every response, and each query that reads both gets 502. So did lookups of an order that its owner kept updating in two collections of a standalone MongoDB server. The previous release answered all, but tore the documents.

**Cause.** The [repeated reads](http-or-across-endpoints-misses-document.md) did not agree. They ended after ten, and each covered all unconfirmed documents. At 100 requests a second, two reads of one of 100 documents were 2 s apart. A signature's timestamp, which has whole seconds in AWS Signature Version 4, then differed every time.

**Fix.** `RepeatedFetch` confirms a document by the same rule, but schedules the reads differently.

- After three reads, it divides the unconfirmed documents into groups that the store reads concurrently. After ten, it divides a group into eight, down to single documents. Lists without an id parameter are not divided.
- It reads a document 25 times, or 500 times in MongoDB, plus once for each division. A service gets fewer, because the reads use the rate limit of all queries.
- A document that returns to an earlier value keeps the limit of ten. More reads would agree by coincidence, and make [undetected changes](snapshotless-change-undone-between-reads.md) more frequent.

One run of each build on a shared machine. The MongoDB owner increments a counter in both collections, and then pauses.

| Queries | Previous release | Before | After |
|---|---|---|---|
| 3 of 100 documents with a timestamp in seconds | all torn, 2.1 s | 3 failed, 20 s | none failed, 11 s |
| 40 MongoDB lookups, pause of 20 ms | 11 torn | 2 failed | none failed |
| 40, pause of 5 ms | 21 torn | 11 failed | none failed |
| 40, pause of 1 ms | 31 torn | 29 failed | none failed, at most 1.8 s |
| 20, no pause | 18 torn | 18 failed | 2 failed, at most 2.3 s |
| 1 of 100 documents with a random value in each response | 200 requests | failed after 2,000 | failed after 788 |

Neither of the last two builds tore a document.

**Why the rest cannot be fixed.** Let request `i` return the value `v(i)` from either endpoint, with all values distinct. One service computes `v(i)` for the response, so any pair of values is a right answer. Another stores one value in both fragments, and replaces it atomically before each request. Its only states are the pairs `v(i), v(i)`. Any sequence of requests gets the same responses from both, and no two responses are from one state. A client that answers for the first service therefore tears the second one's document.

**Options that were not built.**

- Ignoring a field that differs in every read, or returning the last read, tears that second document.
- Ignoring known signature parameters of URLs is a guess about the data, which is wrong for URLs that the owner stores.
- Accepting the reads A, B, A needs a shorter pause. But a fetch's scans overlap, and B may consist of several pages or MongoDB documents.
- A setting that excludes a field from the comparison would supply the missing knowledge. It is a new feature.

**Test.** Six new cases of `SeveralEndpointsTest` failed without the fix, and a seventh covers recurring values. `StandaloneReadTest` checks MongoDB's limit. The script `snapshotless-busy-document-fails` shows what remains.

**Cost.** A fetch that three reads confirm is unchanged. A lookup that still fails takes 50 requests instead of 20, or about 2 s instead of 0.1 s in MongoDB.

## A regression: `mongo-http/busy-mongodb-document-scans-until-timeout`

**Found by** a model tester of this fix.

**How it showed.** With 200,000 items and no index on the identity, the lookup of a busy order scanned the collection until the timeout, and got 504 after 30 s. Before, it got a 502 with the cause after 5 to 7 s.

**Cause and fix.** The limit of 500 reads assumed cheap lookups. After one without an index, it is ten again.

**Test.** `StandaloneReadTest.repeatsOnlyIndexedLookups500Times`, which failed without the fix.

## The fix

Contents are no longer compared. A document version is one of the [proofs](../read-proofs.md), and ignores signatures. Without a proof, the query is refused at once, and names the option. `UnprovenReadTest` has a URL that differs in every response.
