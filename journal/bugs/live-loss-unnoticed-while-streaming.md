# A restore that broke no connection tore an amendment

**Found by** model testers of live PostgreSQL and MySQL sources, and by a model's review for scans.

**How it showed.** After a data-only restore with the ledger, current answers had an amendment's payment without its status. [A comparison every 10 s](live-dump-restore-loses-amendment.md) still left that long, and none ran at the end of a scan.

**Cause.** The ledger was compared beside capture, not before its commits.

**Fix.** `LedgerWatch` runs before each commit, on the stream's connection. A restore removes a suffix of the database's commits, so it reads only the watermark, the last verified entry, and the entries of new echoes. Any difference causes a full comparison, which the compaction does about every 10 s. Reading the whole ledger each time was rejected: it has 10 s of amendments, and every amendment waits for a commit. The periodic check is deleted.

**Cost.** Two more statements for each capture commit of a source with amendments. A divergence always ends in a resynchronization.

**Test.** `LiveRestoreTest.aDataOnlyRestoreNeverReachesTheMirrorAndOnlyAnOperatorWritesAgain`, which checks every answer until the source diverges.
