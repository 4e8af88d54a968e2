# Recovering beside newer databases tears an amendment

**Found by** a model tester, on legacy tables.

**How it showed.** docfed's disks are lost, and two databases hold one amendment more than the backup. `restore --all --except` reported success, and both nodes stayed `recovering`. After a forced adoption, the document had the amendment's payment but its earlier status.

**Cause.** `restore` did not read the excluded databases, and the forced adoption replayed the backup's amendments over them.

**Fix.** `restore` refuses a database that is newer than the backup. [`docfed recover`](../recovery-from-databases.md) keeps it.

**Test.** `RecoveryTest`.
