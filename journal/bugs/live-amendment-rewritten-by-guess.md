# Capture wrote lost amendments by itself, into the wrong rows

**Found by** model testers of live PostgreSQL and MySQL sources.

**How it showed.** After a restore, a lost amendment seized another trader's new order, which had reused its id. During `pg_restore` or the restore of a MySQL dump, a lost delete was settled against a table that was still empty, and the dump then brought the row back. docfed created its ledger in an empty replacement database, which failed the owner's restore. Triggers ran again without anyone's decision, also where their tables had not been restored.

**Cause.** A missing entry proves only that the ledger lost the attempt. Capture took equal before-images for proof that the rows were the same ones, and wrote before it had checked the server and the tables.

**Fix.** The automatic write is deleted, so the source diverges and its mirror keeps the amendment whole. A session writes to the ledger only once it agrees with the log and the stream has checked the prerequisites. `reconcile` checks them too, and only it creates a ledger that the log's attempts need. Comparing more fields was rejected: no value identifies a row.

**Cost.** Each failover or crash that loses an amendment needs `docfed source reconcile SOURCE --reapply`. `DocfedLiveSourceDiverged` alerts at once.

**Tests.** `LiveRestoreTest` and `LiveDivergenceTest`. `LiveMysqlTest`, whose servers lose commits when they are killed, now reconciles.

Without the fixes, `LiveRestoreTest` fails at a torn answer before it reaches these assertions. The tester's script showed this bug by itself.
