# An import delayed the documents between its ids

It is what remained of [the pause of all amendments](import-pauses-postgresql-amendments.md). **Open remainder:** `known/import-delays-searches`.

**Found by** a model tester of the known defects.

**How it showed.** While a PostgreSQL source attached a large import, a query or an amendment of an older document waited for seconds if its id lay between the import's smallest and largest. No answer was wrong.

**Cause.** A node knew only the bounds of a pending import.

**Fix.** Before the attachment, the node reads the staged ids into `PendingCommits`, up to a sixteenth of its heap. A lookup in the staged table for each request was rejected: that decision runs on the event loop, and the table has no index.

**Test.** `PendingCommitTest.documentsThatAnImportLacksDoNotWaitForIt`, which failed without the fix.

**Measured** with an import of 80,000 documents of 20 items, on four cores of a busy machine, alternately. The slowest amendment took 5.3, 4.2 and 5.0 s before, and 0.2, 0.1 and 0.1 s after. The slowest lookup took the same before, and 0.1, 0.1 and 0.2 s after.

**Open.** A search that could return an imported document still waits, because it would have to read the staged tables too. So does any amendment that involves a trigger or a constraint value, and on MongoDB any amendment: a dry run of a constraint needs the state after the import. Releasing those on the strength of reservations alone was rejected, since a wrongly accepted change stops the shard.

Two designs for searches were worked through, and not built. A union with the staged tables would scan them for each search, since they have no index, and so slow the attachment under load. Attaching at one commit and publishing at a later one would remove the wait, but snapshots, views and id checks all take an import's commit number for its visibility.
