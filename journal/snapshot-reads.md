# Snapshot reads above a plain store

## Problem

A query reads up to 33 sources at one commit number while amendments are applied. The stores must
keep their own layout (an authority's PostgreSQL tables cannot get version columns), so versions
have to live in the wrapper. Without them, federated readers of a hot document saw a torn one in
17% to 92% of reads on the peer systems.

## Options

1. **Multi-version rows in each store.** Rejected without a measurement: every store would implement
   it again, and external databases cannot.
2. **A read-write lock around each subquery**, so that the store's position is known. A 100 ms scan
   would stall the follower, and with it every fresh read of the shard.
3. **Optimistic retry** when a write overlaps the read. At 2,000 commits/s a 5 ms read overlaps one
   with probability 1 - e^-10, so it would never finish.
4. **Exclude and re-evaluate** (chosen). A revision is published before the store is written. The
   store answers for all documents but those changed after the snapshot; afterwards the reader looks
   for revisions that arrived meanwhile and distrusts those documents too.

## What turned out to matter

- **A changed document is itself changing.** Reading it whole and undoing its changes needs memory
  for 500,000 rows and a quiet moment. Instead each 256 KiB window of keys is read and then overlaid
  with the earliest before-image of every changed key. That is exact for any interleaving.
- **A count cannot be patched.** If a document changes during `count`, nobody knows whether the store
  counted it. That case falls back to pages of ids, which can be patched.
- **Limits refill.** A find asks the store for 2 spare rows, and 8 times as many on each retry.
- **Old snapshots.** Re-evaluating every changed document makes a ten-minute-old cursor cost 90,000
  point reads at 150 commits/s. A completed revision is skipped unless one of its rows flips an atom
  or the order field. Only revisions still being written are always distrusted, because an index
  may show them half applied.
- **Imports.** An imported document that is then amended has before-images, which made it appear in
  snapshots older than its import. The writer now records in the revision which recent import
  brought the document in. That costs one or two id probes per commit for ten minutes after an
  import.
- **No index by document.** The first design kept a hash map from id to revisions, about 70 more bytes
  for each of up to 1.2 million revisions. A fresh read walks zero to two revisions of one linked
  list, so the map would have helped only old snapshots. It was left out.

`VersionedStoreTest` checks 18,000 random subqueries against a copy of the store at their snapshot,
with commits and imports landing inside the store's reads.

## The resulting design

### How a subquery is answered

1. The node refuses it with `SOURCE_ERROR` if it is outside the source's view, capabilities or
   required bindings.
2. The subquery names its snapshot and the last commit in that snapshot that touched the shard. The
   node waits until it has applied that commit. If no commit arrives for 3 seconds, it answers
   `SOURCE_UNREACHABLE`.
3. The store answers for the documents that have not changed since the snapshot. The node evaluates
   the others from their before-images, refills limits and top-k, and hides later imports.

A read-only source has no versions, skips steps 2 and 3, and does not follow the log.

### What a node keeps besides documents

| record | written | deleted |
|---|---|---|
| intent | fsynced before an amendment commits | by the next commit to its document, or once the log's horizon passes it. Above 200,000, amendments get `OVERLOADED` |
| before-images | with each applied change | at the log's horizon, at least 10 minutes later, unless a running copy or backup needs them |
| staged import | fsynced before the import commits | when it is discarded. An unfinished one also after a restart or an idle hour |

Before-images beyond about a tenth of the heap are read from disk. A read at an old snapshot takes
time in proportion to the shard's changes since that snapshot.
