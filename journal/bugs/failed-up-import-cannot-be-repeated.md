# A failed `cluster up --import` could not be repeated over adopted rows

`operator/failed-up-import-cannot-be-repeated`

**Found by** a model tester of the operator's tools.

**How it showed.** A managed PostgreSQL source had rows, and the import file had an invalid value. With the corrected file, the command was refused because the directory "already holds a cluster".

**Cause.** An adoption takes commit 1, so the failed command did not find the log empty and kept the directory.

**Fix.** A log counts as empty if none of its commits touches a shard. The database keeps its rows, and the repeated command adopts them again.

**Test.** `FirstStartTest.failedImportCanBeRepeatedOverAdoptedRows`.
