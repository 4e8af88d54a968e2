# A dump from before the upgrade does not restore in place

`known/earlier-dump-of-created-tables-is-hidden`

**Found by** a model tester of the operator area.

**How it shows.** Release 77807e3b creates the tables of `create_tables` as role `docfed`. Dump the database, upgrade, amend a document, and run `pg_restore --clean --if-exists`. It reports errors, and the node stays `recovering` with "the rows of table orders differ".

**Cause.** `--clean` drops only what the dump has. It leaves `docfed_data`, to which the upgrade moved the tables, and `docfed.checksums`, which describes the later rows.

**Open.** No change of the code was attempted. The node would have to drop one of two tables with rows, or ignore a checksum that differs. The changelog names the manual step: drop both schemas before the restore.

**What failed.** The first script gave the current release the earlier layout and dropped nothing before the restore. That node recovered, unlike one with the real dump; the difference is unexplained. Its control dropped only `docfed_data`, which had worked once for the tester, and that node stayed `recovering`.

**Test.** The script of this name, as an expected failure. It needs no earlier release, and shows only the second case, with the later checksums.
