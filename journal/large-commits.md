# Applying a commit of 500,000 rows

## Problem

A source applies commits in order, so every query on a shard waited 5 to 6 s after the create or drop of a 500,000-item document.

## Cause

The commit arrives in parts of 256 KiB. The embedded store flushed its delta every 8,192 rows, and made the writer wait at 65,536. A flush writes
whole documents, so each one rewrote all that the document held so far, and merges then rewrote the results. In a profile, 72% of the CPU was in
the flush and merge threads. Each part also hashed all earlier rows into the document's signature, and sorted all removed row numbers.

## Change

- No background flush starts between the parts of one commit.
- The writer waits only when the delta holds one row for every 2 KiB of heap: a million rows with the default 2 GiB.
- A document with over 1,024 changed rows gets a full signature, which it nearly had anyway. Removed rows are merged, not sorted.

`VersionedStore.apply` of 160 parts on the `tariff` source, with its JVM options and a profiler, at a load average of 65 to 85. The changes were measured only together.

| | create | drop | bulk load of the same rows |
|---|---|---|---|
| before, three rounds | 8.8, 19.4, 12.4 s | 13.7, 14.7, 23.4 s | 8.4, 1.6, 2.4 s |
| after, two rounds | 3.8, 2.1 s | 2.0, 2.0 s | 2.0, 1.6 s |

The first round includes JIT compilation. In the 4 s after each commit, while the flush ran, no small write took more than 14 ms.

On a running cluster, a read of another document waited 1.1 s after a create and 1.1 s after a drop (one run).

## Staging before the commit

### Problem

That left every query on the shard waiting 1 to 2 s for each such commit. With six concurrent creates at 500 searches/s on 300,000 dossiers, 376e76e refused 2,652 of 9,963 searches with 429,
and answered the others with a p99 of 4.8 s, against 37 ms before (one run).

### Options

| option | why not |
|---|---|
| Apply after the commit, in the background | A search over the newest ids needs the new document, so it would scan the pending rows or wait |
| Write the rows early, under an id that reads exclude | It works for any store, but an owner's own readers would see rows that never commit |
| Leave a dropped document in the store until its snapshots expire | The drop costs nothing, but creating the id again within 10 minutes needs the slow path, and so does an import |
| Keep a dropped segment readable for old snapshots | Merges would have to keep two versions of one id |

Chosen: a create becomes a bulk load of one document, and a drop writes its before-images to the journal early. The commit attaches the segment or shadows the document, and publishes revisions without rows.
An attached document needs no before-image, because a revision can already say that an import brought the document in.

- The source reads the chunks from the log, not from the mediator. Preparing and catching up are then the same code, and a restart can simply discard what is staged.
- The source decides from the rows, not from the operation, so a move of a large collection is covered too.
- Rows are sorted in a temporary file. Only their offsets are on the heap, because a source's collector stops all its threads.
- An attach had always flushed the delta. It now does so only if the change log mentions an attached id.
- In the mediator, drops had no limit on their concurrency and decoded pages of 8,192 rows on the event loop, and a create's parser never yielded its carrier thread.

### Measured

The machine was shared, with a load average of 45 to 120 unless stated, so every figure is an upper bound and none is an alternating comparison.

| run | result |
|---|---|
| Staging alone, no views, 300 searches/s | No search was refused. p99 109 ms beside the creates and 149 ms beside the drops, against 36 ms between them |
| With the mediator's changes and views, `benchmarks/large-writes.sh 300000 300` | p99 24 ms beside the creates and 55 ms beside the drops, against 15 and 13 ms |
| The same command at a load average of 160 to 220 | No measured search was refused. p99 111 ms beside the creates and 1,704 ms beside the drops, against 361 and 106 ms |
| A wall-clock profile of the tariff's follower during six creates | 97% of its samples were waits for the log, or outside its Java code |

The drops were the worse phase in all three runs, and the cause is unknown. A write stall in RocksDB from their before-images was a wrong guess: no node logged one.
One create takes 5 to 8 s on that machine, because the upload and the segment's construction follow one another.

### What is left

PostgreSQL and MongoDB sources still apply such a commit row by row. Their queries waited until the fix in bugs/large-commits.md. A read at a snapshot before a large drop scans its before-images, as it did before.

## The resulting design

Changes beyond 256 KiB are uploaded to the log in chunks while they are computed. To prepare, a shard reads its chunks from there, and the commit names them.

| at one shard, the amendment | prepare | commit |
|---|---|---|
| inserts all of a document's rows: a `create`, or a move to it | builds a segment | attaches the segment |
| deletes all of them: a `drop`, or a move from it | saves the before-images | shadows the document |
| changes some of them, or the store is PostgreSQL or MongoDB | saves intents | applies the chunks in turn. Queries are patched with its after-images meanwhile |

A replica that missed the prepare, or has restarted since, does that work when it meets the commit.
