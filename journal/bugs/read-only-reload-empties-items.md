# A read-only source answered as if empty during a reload

`postgres/read-only-reload-empties-items`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** The role had `SELECT` on single columns of partitioned tables. The owner ran `BEGIN; TRUNCATE; INSERT; COMMIT` with the same rows while a query waited for the lock. Complete answers counted 0 of 10 documents, or had `items: []`. A view did the same.

**Cause.** Such a role may not run `LOCK TABLE`, so the snapshot precedes the truncation and sees no rows. The fallback compared only the named relation's file, and a partitioned table or a view has none.

**Fix.** `VersionCheck` also compares the files of all partitions, child tables and tables that a view reads. The subquery then runs again. Tables that a view reads only inside a function are not found.

**Test.** `OwnerTransactionTest.readsRelationWhoseUnderlyingTableIsReloaded` of the JDBC store.

**Cost.** A longer catalog query after each read that needs a transaction. Not measured.
