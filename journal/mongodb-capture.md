# Capturing a MongoDB replica set

## The problem

An owner who kept writing to MongoDB could only be a read-only source, without versions, history or views. [Capture](live-capture.md) needs four things from a database: whole transactions in order, barriers, reads that are no older than the stream, and a proof of continuity. MongoDB has no slot, no logical message, no end-of-transaction event, no schema and no prepare.

## Invariants

L1 and L4 to L7 hold as for PostgreSQL. L2 and L3 are empty, because amendments are refused: a client cannot prepare, and a step-down aborts an open transaction.

- **M1 Only majority-committed data.** The change stream delivers nothing else. Every read has the read concern `majority`, with `afterClusterTime` at the last delivered event. So no rollback removes what a mirror has seen, and a read is no older than its batch.
- **M2 Whole transactions.** The events of a transaction are contiguous, and share `lsid` and `txnNumber`. A transaction ends only when an event outside it arrives, never on an empty batch or a timeout. Any other event is a transaction by itself.
- **M3 A barrier is a write** to docfed's own collection, and counts only when the stream delivers it. It follows every earlier write in the oplog, and a deposed primary cannot commit it on a majority.
- **M4 A position is an event's resume token**, with a hash of the mapping and the collections' UUIDs. The server resumes after an event's token only if its oplog has that event. The driver never resumes by itself.
- **M5 One document for each key.** A unique index covers the identity and the item key, or a part of them, from before the stream's start. A document with an invalid key is listed under its `_id`.
- **M6 Images, never lookups.** An update or a delete is mapped from its pre-image and post-image. If one is missing, the source resynchronizes.
- **M7 Every other event of a mapped collection resynchronizes**, except those of an index that M5 does not use.
- **M8 A nested array is replaced whole** with each event of its document. Elements with one key become one invalid row.

## States

The session's states are those of [capture](live-capture.md#states). The decoder adds two:

```
                      event with lsid and txnNumber
 BETWEEN TRANSACTIONS ─────────────────────────────> IN A TRANSACTION ──┐ the same lsid and txnNumber
   │  ^       ^                                           │   ^─────────┘
   └──┘       └───── any other event: Commit first ───────┘
 other event: its rows, and Commit
```

A stream starts with a write that a majority confirms, at time T. It reads the catalog after that write, and the stream from T, so any later DDL is in the stream.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| A barrier | a write to docfed's own collection, with `w: 1`. It has 359 bytes in the oplog, and is delivered 5 to 18 ms later on three idle members; `j: true` changed nothing | A linearizable read needs no write privilege, but its no-op is no event. It shows only in an empty batch's token, after `maxTimeMS`, and gives no position that the server verifies. It was not tried |
| The proof of continuity | the last event's token, at most 250 ms old | A time, or an empty batch's token: a restored copy of the files accepts both, with the same UUIDs. Reading the position's entry in `local.oplog.rs` needs a privilege that shows every database's data |
| The cursor | `aggregate` and `getMore` as plain commands | The driver's change stream resumes by itself from an empty batch's token, also on a restored server |
| A transaction's end | the next event. After 20 ms without one, capture writes an empty barrier | An empty batch or a short one: nothing documents that it cannot fall within a transaction. Waiting for the regular barrier delays a single transaction by up to 250 ms |
| The last transaction of a busy stream | held back up to 1 MB | Delivering it at once leaves the session within a transaction at the end of every poll, so it could commit only at barriers |
| Two documents with one key | a unique index is required, and its DDL resynchronizes | Listing both as invalid needs every document's `_id` in the mirror, or a lookup for each insert |
| Two array elements with one key | one invalid row | No index prevents that within a document |
| An event above 16 MiB | project the pre-image to its keys, and drop the update's description. If it still fails, resynchronize | `$changeStreamSplitLargeEvent` sends both images whole, and needs 6.0.9 |
| The first load | ranges of the index on `_id`, by `min` and `max`, one batch for each query | `$gt` matches only one BSON type. A snapshot read expires after 5 minutes |
| Pre-images | the owner enables them | If docfed did, it would need `collMod`, and `source release` could not know whether others rely on them |
| Sharded clusters | refused | A barrier on one shard bounds no other shard's writes without the router's merge, and none of that was tested |

## Mistakes and traps

- The first position kept only a token's `_data`. The server then reports "the resume token was not found" for every document key with a 64-bit integer, because the type is in `_typeBits`. Every restart would have resynchronized.
- With one document outside the view and 220 inserts a second, the benchmark's source committed nothing for the minute until it was interrupted. Each new header was read again for its items, and each round trip brought further headers. A nested header's event now says that it includes its items. The same benchmark then showed an update after 48 ms at the median.
- `listIndexes` shows a unique index while it is being built, when duplicates can still exist. `includeBuildUUIDs` tells them apart.
- A unique index tells the double 0.1 from the decimal 0.1, and both map to one key. So a fractional key is valid only in its declared type.
- `shardingState` needs a privilege that the user should not have. Only a shard's `hello` has `isImplicitDefaultMajorityWC`, which is undocumented, so a test covers it.

## Checks

All tests use MongoDB 8.3.7; no older version was run. The session and the log are those of `CaptureSimulation`. The decoder has no simulation of its own, since its risks are assumptions about the server.

The tests against a server cover a transaction of several oplog entries, resumption within batched writes, TTL deletes, documents of 16.7 MB, expired pre-images, a truncated oplog, restored files, and a user with only the printed privileges. They caught seven injected defects: `updateLookup`, reads with the concern `local`, a commit after each event, resumption by time, ignored index DDL, an unfinished index, and a header without `includesItems`.

`LiveMongoTest` runs two owners on three members, and checks each answer's sums through killed nodes, a step-down, a killed primary whose last write is rolled back, and a `collMod`. In a separate run with the default election timeout, a paused primary made the source stale for 23 s.

## Measurements

`benchmarks/live-mongodb.py` with 300,000 orders of 10 nested items. Three members, all nodes and the client shared 4 cores of a machine with a load average of 35 to 67. The second run had a heap of 256 MB, and the third a profiler during the updates. The sums of amounts and of quantities equalled the database's afterwards.

| What | Three runs | The node's CPU, s |
|---|---|---|
| The cluster's start and the first load of 3.3 million rows | 16.8, 18.3, 18.1 s | 19.4, 16.7, 21.2 |
| Catching up on 100,000 skewed updates | 8,267, 9,584, 6,820 a second | 20.5, 18.4, 23.9 |
| A transaction of 60,000 orders, or 660,000 rows | visible after 9.5, 7.9, 9.6 s | 8.4, 7.1, 8.0 |
| An update until a query shows it, beside 241 to 267 transactions/s | p50 43, 40, 40 ms; at most 91, 87, 92 ms | |

**Roofline.** Each event carries its whole document, so 8,000 updates are 88,000 rows a second. In the profile of the catch-up, decoding BSON and mapping rows had 109 of about 690 samples, and the mirror's flushes, merges and log follower had 461. The capture thread had a quarter, so it would saturate at about 17,000 updates a second, which is an estimate. The server's side of one cursor is one thread too, and was not measured alone. Nothing was tuned. What pre-images cost the owner is not measured.
