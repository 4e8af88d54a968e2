# A dump from before the upgrade does not restore in place

`known/earlier-dump-of-created-tables-is-hidden`

**Found by** a model tester of the operator area.

**How it shows.** Release 77807e3b creates the tables of `create_tables` as role `docfed`. Dump the database, upgrade, amend a document, and run `pg_restore --clean --if-exists`. It reports errors, and the node stays `recovering` with "the rows of table orders differ".

**Cause.** `--clean` drops only what the dump has. It leaves `docfed_data`, to which the upgrade moved the tables. Those hide the restored tables, and do not match the restored checksums.

**Open.** No change of the code was attempted. The node would have to drop one of two tables with rows, or ignore a checksum that differs. The changelog names the manual step: drop both schemas before the restore.

**What failed.** Two scripts that only gave the current release's database the earlier schemas did not show the bug: the node became ready. A dump without `docfed.checksums`, which 376e76e lacks, left the node `recovering` if only `docfed_data` was dropped. Dropping both schemas worked with a real dump of 77807e3b (one run).

**Test.** The script of this name, as an expected failure. It needs no earlier release: it moves the table back before the dump, and rewrites it afterwards, so that the node scans it.
