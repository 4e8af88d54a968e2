# `restore --all` writes with the current mapping, and the cluster reads with the backup's

`operator/restore-all-uses-later-mapping`

**Found by** a model tester of the operator's tools.

**How it showed.** Take a backup, correct a `unit` with `force-adoption`, then follow "Restore the cluster" in docs/backup.md exactly. Every command exits with 0. The backup has 1250.00 and 7.00 (an acknowledged create); the restored cluster answers 125000.00 and 700.00, which no version ever had. 2 of 2 runs; the control passes.

**Cause.** `RestoreCommand.restoreNode` fills an external database under DIR's federation file (`tryRestoreEarlier` covers only embedded stores). `FederationChange.checkCompatible` ignores mappings. The restored log and the backup's file agree on the earlier mapping, so nothing notices.

**Fix.** `restore --all` fills a database under the backup's mapping. If the tables no longer fit that one, it uses the current mapping only if that keeps the values, and fails otherwise.

**Test.** `ManagedBackupTest.restoresTheClusterWithTheMappingOfItsBackup`, which failed before the fix.

**Cost.** A corrected mapping must be forced again after the restore.
