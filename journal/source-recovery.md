# Recovering a source node

## Problem

The commit log holds every amendment but no imported documents, which would be terabytes. A node with
an empty disk, or one that was down during an import, cannot recover from the log alone.

## Options

1. **Copy the store's files.** The fastest, but each store needs its own consistent checkpoint, and an
   external database has none that a node could send.
2. **A fuzzy copy, then replay.** Needs no snapshot, but changes carry before rows that stores use to
   maintain indexes, so replaying one twice is not harmless.
3. **Read at a pinned snapshot with ordinary subqueries, and bulk-load** (chosen). It needs nothing
   from a store that queries and imports do not, and the same stream written to a file is the backup.

Only the third was built. On a heavily loaded 32-core machine, with 200,000 documents: a backup of
all 33 shards took 8.5 s and 156 MB, and loading the largest shard back took 12.8 s. One shard is
copied by one thread at each end, so that is the rate to expect at any size; splitting the id range
over several streams is the next step.

A generated import is not copied at all. Its recipe is in the log entry, and the node runs it again.

## A loss found by reading

With two replicas an import needs only one. Suppose B missed import 1 and has not noticed, because it
is cut off from the log, and then stages import 2 alone while A is down. When B meets import 1 it
replaces its store with a copy of A, and with it the only copy of import 2. A node now finishes an
import only after it has applied the shard's last commit as of a fresh quorum read.

## Intents without ids

The first plan matched an intent to its commit by amendment id, which batches and retries complicate.
The log rejects any change computed before a later commit to the same document. So that commit
settles every older intent of the document, whoever prepared it, and deletes them in the write that
applies it.

## Failover, measured once

Two sources with two replicas each on real processes, four readers and one writer in closed loops
(about 400 requests/s), on a loaded machine. Each replica of a source was hit in turn. No request
failed and no document was torn.

| phase | requests | p99 ms | max ms |
|---|--:|--:|--:|
| no fault | 1,943 | 28 | 70 |
| paused for 3 s | 3,362 | 21 | 26 |
| killed, disk emptied, restarted | 8,712 | 22 | 41 |
| drained and restarted | 7,272 | 18 | 27 |

The JVMs were still warming up, which is why the first phase is the slowest. Hedging hides a pause
long before the heartbeat notices it.

## The quorum of an import

Imports shared the amendments' quorum, one of two replicas. That is safe only for data that the log can reproduce: a file import on one disk was lost with that disk. Putting the documents in the log would send every bulk load through its three nodes. A file import instead needs a majority, and fails while one of two replicas is down. Generated imports keep the smaller quorum.

## The resulting design

The commit log holds every amendment, but no imported documents.

| disk at start | what the node does, unaided |
|---|---|
| current or old | replays the later commits from the log |
| lacks a generated import | copies an embedded replica, or else generates it again from the recipe in the log. It discards a result that lacks the checksum that the log recorded, and waits for a replica |
| lacks an imported file, or is empty although the shard has adopted documents | copies a replica, then replays the log. An embedded store is copied as files, which are verified, and any other row by row at one snapshot |
| the same, and no replica has the data | stays `recovering`, names what it lacks, and retries every second. Restore a backup |
| a database that began with other rows than the shard | stays `recovering`. See [adopted rows](attaching-partitions.md#adopted-rows) |
| newer than the log, or from another history | stays `recovering` and names the commit that differs |
| corrupt | fails. Empty its directory and start it again |

A copy goes through subqueries and bulk load, so it works for every type of store. It is refused if the
peer's database has unmapped data. The old files stay
in `store.previous` until the node is ready. A node that was filled from a copy cannot read
snapshots older than that copy; its replica serves those.

With less than 64 MiB of free disk, a node refuses amendments and imports as `SOURCE_UNREACHABLE`,
and still answers reads and applies commits.
