# `restore NODE` reports success before an import that the log lacks

**Found by** a model tester of backups.

**How it showed.** All replicas were lost after an import. The restore exited with 0, and the node stayed `recovering`.

**Cause.** The check of the running log did not look for such an import.

**Fix.** It does, before it changes the store, unless a replica is ready.

**Test.** `BackupTest.restoreOfANodeNamesAnImportThatOnlyTheLostReplicasHeld`. It failed without the fix.
