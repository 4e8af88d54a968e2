# One large write makes other queries wait

**Ids:** `mongo-http/known-k12-large-drop-blocks-queries`, `known/large-create-blocks-postgresql-source`, `known/large-update-blocks-embedded-source`, `known/small-imports-slow-postgresql-source`.

**Found by** model testers of the MongoDB store and of the known defects.

**How it showed.** On a busy machine, while one document of 500,000 items was created or dropped, the slowest query of another document took 13 s on PostgreSQL and 16 s on MongoDB. A large update on the embedded store delayed one by 0.5 to 1 s. An import paused a PostgreSQL source for 7 s, and many small imports raised its median read from 21 to 456 ms.

**Cause.** A shard applies commits in order, and a query waited until the shard had applied its snapshot's last commit. After small imports, the first change of each document also read the store once for every import of the last ten minutes, to find the one that had added it.

**Fix.** It is in the wrapper, so it covers every store.

- From the start of a chunked amendment or an import until the follower has caught up, `LogPrefetcher` reads the shard's later commits into `PendingCommits`. A read whose last commit is among them runs at once.
- The store answers for the documents without a pending commit. For the others, a row is the last pending after-image up to the snapshot, else the first before-image after it, else the stored row. That holds however much the store has applied, so a read needs no lock.
- A large amendment's rows are loaded only when a read could select its document. A drop needs none.
- Nothing of this is durable. A restarted node finishes the commit before it answers, as before.
- A document's import is found by binary search, and by one read if the document is older than all recent imports.

**Options not taken.** Releasing only the reads whose ids exclude the document would pass the scripts, but every search would still wait. Applying commits out of order would end the single position on which recovery, copies and backups rely.

**Tests.** `PendingCommitTest` blocks the store's writes, lets them advance in steps, and compares generated subqueries at old and new snapshots with a model, also after a crash between two chunks. Without the prefetcher, all five cases time out. `VersionedStoreTest.firstChangeOfADocumentNeedsFewReadsAfterManyImports` failed before the binary search.

**Measured** with the bugs' scripts, one run each on four cores:

| case | after the fix |
|---|---|
| slowest query beside a create or a drop on PostgreSQL, or a drop on MongoDB | below 0.1 s |
| slowest query beside each of five embedded updates | 0.04 to 0.19 s, against 0.04 to 0.18 s if another source changes |
| median read after 300 imports | 20 ms, against 15 ms before them |

**Cost.** No format changes. Loaded rows take up to a fifth of a source's heap, and commits that were read ahead up to a sixteenth. A search scans the pending rows without an index.

**What still waits.**

- Amendments at that shard, except [independent ones on PostgreSQL](import-pauses-postgresql-amendments.md).
- A read that could select a pending document, until its rows are loaded. It waits for the store if they exceed the memory limit or lack an appended field, or if the document is created again after a pending drop.
- A read that overlaps the id bounds of a pending import.
