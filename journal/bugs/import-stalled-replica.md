# One of three replicas with a stalled disk blocked an import without end

**Id:** `storage/import-stalled-replica`

**Found by** a model tester of the storage area.

**How it showed.** With one of three replicas frozen on its disk, `docfed import` still waited after 75 s, although a majority had its rows.

**Cause.** After the quorum, `RemoteImport` waited for every replica, without a deadline. After the commit, the command waited likewise until every replica had applied it. A first fix missed that second wait, and the script still hung.

**Fix.** The others get as long again as the quorum took, and at least 10 s. A replica that misses that is dropped from the import, and later copies a peer. A node whose disk probe hangs fails its running transfers. The command stops waiting for a replica that is not ready once another has applied the import.

**Test.** `StalledReplicaTest.importCommitsWithoutTheStalledOneOfThreeReplicas` and `onlyReplicaWithAStalledDiskRefusesAnImportAndReturns`. No run without the fix is on record. `AppliedCommitWaitTest` covers the command's wait; it tests a new class, so only the bug's script showed that part failing.

**Cost.** A replica that is only very slow must copy the shard afterwards.
