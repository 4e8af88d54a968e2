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
