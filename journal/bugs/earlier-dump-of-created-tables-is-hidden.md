# A dump from before the upgrade does not restore in place

**Found by** a model tester of the operator area.

**How it showed.** Release 77807e3b creates the tables of `create_tables` as role `docfed`. Dump the database, upgrade, amend a document, and run `pg_restore --clean --if-exists`. It reports errors, and the node stays `recovering` with "the rows of table orders differ".

**Cause.** `--clean` drops only what the dump has. It leaves `docfed_data`, to which the upgrade moved the tables. Those hide the restored tables, and do not match the restored checksums.

**Fix.** docfed never leaves a guarded table in both schemas, so the one in the side schema came with the restored position. The node renames the other and removes its triggers, and drops nothing. If the dump had no checksums, it deletes the later ones. The replay then brings back the later changes.

**What failed.** Two scripts that only gave the current release's database the earlier schemas did not show the bug: the node became ready. A dump without `docfed.checksums`, which 376e76e lacks, left the node `recovering` if only `docfed_data` was dropped. Dropping both schemas worked with a real dump of 77807e3b (one run).

**Test.** `SideSchemaTest.usesRestoredTablesOfAnEarlierReleaseInsteadOfTheMovedOnes`, which failed without the fix.
