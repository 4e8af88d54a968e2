# A rollback of a backup's storage is not detected

**Found by** a model that listed the known bugs, from the manual.

**How it showed.** Not reproduced before the fix. A restore would succeed without the later commits, and a running command would add files after a hole.

**Cause.** Nothing outside the storage recorded how far it had reached.

**Fix.** The command reads `covered-until` before each increment, and copies the lost commits again. It also records its reach in its cluster directory (`CoverageRecord`), where `restore --all` and `recover` refuse less. A restore prints the time up to which it is complete.

**Test.** `BackupTest.storageThatHasLostItsLastIncrementsIsFilledAgainOrRefused`. It failed without the fix, before its assertion on the refusal.

**Remains.** If that directory is lost too, no check is possible: the rolled-back storage equals that of a cluster that was lost earlier, and the restore has no other input.
