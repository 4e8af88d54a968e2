# `pg_dump` during an import stopped the source

`clients/pg-dump-during-import-stops-source`

**Found by** a model tester of the clients and connectors.

**How it showed.** A dump that began while an import was staged kept the node `recovering` from the import's commit until the dump ended.

**Cause.** The attaching transaction dropped the staged tables, which the dump had locked.

**Fix.** It deletes only the load's record. A staged table is dropped when it can be locked at once, and otherwise by a check that runs every minute. `ANALYZE` and the rebuilding of indexes skip a locked table.

**Test.** `TrialTest.attachesImportWhileADumpLocksItsTables`.

**Cost.** None.
