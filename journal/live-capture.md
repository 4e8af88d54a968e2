# Capturing a live source

## The problem

An authority had to choose between locking its applications out (managed) and losing snapshots, versions and views (read-only). A live source's owner keeps writing. Change data capture turns its transactions into commits, and the source's nodes apply them to a **mirror** in the embedded store.

## Invariants

- **L1** At any snapshot, a mirror holds a prefix of the owner's transactions, each whole and once.
- **L2** Writes to one row have the same order in the log and the database.
- **L3** An amendment commits only while durably prepared in every live database that it changes. Nothing prepares yet, so an amendment that would change a live source is refused.
- **L4** A slot is acknowledged only up to what the log holds. A slot whose first position is not yet in the log carries no promise: every failure before that commit discards it.
- **L5** Every answer states its freshness. Beyond the bound it fails, or is partial and names the source.
- **L6** An invalid row is unknown, never absent, and never stops capture.
- **L7** Unproven continuity forces a resynchronization. Losing the slot is preferable to filling the owner's disk.

## One mechanism: the batch

A **batch** maps row keys to their newest values, or to "deleted". It spills to sorted runs on disk. Committing it means reading the same keys from the mirror at the log's head, and proposing the difference, with the mirror's rows as before-images. Only capture changes a mirror, so the log's compare-and-set proves that those before-images are current.

A batch may also contain **unsynchronized reads**: rows read from the tables at an unknown position. The rule that makes them exact:

1. A read starts only after every transaction in the batch is visible to queries. So it is no older than the batch.
2. After the last read, a **barrier** (a committed logical message) is emitted. The batch cannot commit before the stream has delivered that barrier. Every transaction that a read saw commits before the barrier, so its rows are in the batch and overwrite the read.

Everything else is a case of this:

| Case | Batch |
|---|---|
| Streaming | whole transactions of about 20 ms, no reads |
| A million-row transaction | spills; its difference is uploaded in chunks, and one entry commits them |
| First load | a new slot, and all tables read in short transactions. The mirror is empty, so the difference is committed as an import |
| Resynchronization | the same, and the mirror's rows that the batch lacks are deleted. One commit |
| `TRUNCATE` | the mirror's rows of that fragment that the batch lacks are deleted |
| An omitted TOAST value | taken from the batch, the old tuple or the mirror's row with the same key. Otherwise, as after a key update, the row is read again |
| A header enters a partition's view | its items are read again, if the source has ever withheld an item |

## States

The log holds, for each source: a sequence number, the lease holder, the stream position, the freshness, and the mirror's **condition** (whether it is available, and its invalid rows), the last by commit number.

```
            no position, or continuity unproven
 STANDBY ──> CONNECTING ───────────────────────> LOADING or RESYNCHRONIZING
    ^            │ first transaction and catalog match     │ barrier after the last range; one commit
    │            v                                         v
    └──────── STREAMING <───────────────────────── VERIFYING (a partition's first load only)
   any failure, or a rejected command
```

- Every command names the sequence number that it read. So capture is exactly-once with any number of holders, and a lease is only an optimization: a replica takes it after the sequence number has not moved for 3 s.
- **Continuity.** A position is the slot's name, the last transaction's commit LSN, xid and commit time, and a fingerprint of the catalog and the mapping. The slot is acknowledged at that LSN, so the transaction is sent again first and must match. The fingerprint is read before each commit, in a snapshot that sees the batch's transactions.
- **Freshness.** Before each barrier, capture reads the log leader's monotonic clock, and commits that reading with the batch that contains the barrier. A snapshot read returns the same clock, so the age needs no synchronized clocks. A reading of another process's clock has an unknown age, which is stale. `freshness: current` reads the clock, and waits for a later reading.
- **Invalid rows** are left out of the mirror and listed in its condition with their valid fields. A query fails with `SOURCE_ERROR` unless it can prove that none of them matters. Past 1,000 rows, every query of the source fails, until a resynchronization finds fewer.
- **One id in two partitions.** A new header is looked up in the other partitions at snapshot S. The log rejects the commit if that id's header was inserted after S. A header whose id is taken is withheld as an invalid row, and is checked again at each barrier. So mirrors and views never hold an id twice, except during VERIFYING, when the source is unavailable.
- **`_version`** is the newest commit of any fragment. Views store it. Reads from sources get it from the log.
- **Amendments** of other sources' parts conflict with a captured insert or delete of the header. Other captures conflict only with `expected_version`, `create` and `drop`.
