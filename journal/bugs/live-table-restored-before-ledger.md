# A table that was restored before the ledger tore amendments

**Found by** model testers of live MySQL sources.

**How it showed.** A dump replaced a mapped table while the ledger was still the newer one. The mirror took the old rows, and answers had half of an amendment until the ledger's turn came. After the restore of a single table they had it for good.

**Cause.** The ledger proves that the database has an attempt only for the tables that it was written with.

**Fix.** An entry of the ledger identifies those tables, by their files in PostgreSQL and their creation times in MySQL. Other files with another definition are an `ALTER`, and a session that keeps streaming renews the entry, as after `VACUUM FULL`. A truncation is written into it at once. After one, or if a scan finds the tables replaced, `RevertedAttempts` reads the rows of the last 1,000 attempts. The source diverges while the database lacks an effect that the mirror has, or has a before-image again. The scan then passes another barrier, because the read may see more than the batch has. A restore that completes with all amendments needs no decision. `--reapply` writes such attempts only once they have been listed by themselves.

A model tester broke the first version in three ways: it compared only the immediate before-image, forgot a truncation when a dump's `ALTER TABLE ... DISABLE KEYS` ended the session, and took every rewrite or `ADD COLUMN` for a restore. Another broke the second: a restore respells `SHOW CREATE TABLE`, so MySQL's definitions now come from the catalog's columns and indexes (`WriterSessionTest`).

Comparing at every scan was rejected: after a lost slot or a restart of MySQL, any owner's delete of a recently amended document would need an operator.

**Cost.** An owner who truncates or recreates a table with recently amended rows, on purpose, needs `source reconcile --discard`. So may one who changes such a row during the resynchronization after `OPTIMIZE TABLE`.

**What remains.** Values are no proof. A restore by `DELETE` and `INSERT` without the ledger looks like any owner's transaction, and a deleted row that returns after the comparison is noticed only with the ledger. So is a MySQL dump from before an `ALTER`, or a MySQL truncation that the stream never reaches.

**Test.** `LiveRestoreTest`: `aTableThatIsRestoredBeforeTheLedgerTearsNoAmendment`, `aTruncationOutlastsTheSessionThatHasSeenIt` and `anAlteredTableIsNoRestore`. None covers the renewal. `CaptureSimulation`'s truncations now pass through the comparison.

These tests were not run without the fix. The testers' scripts showed the bugs.
