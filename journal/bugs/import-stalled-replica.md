# One of three replicas with a stalled disk blocked an import without end

**Id:** `storage/import-stalled-replica`

**Found by** a model tester of the storage area.

**How it showed.** With one of three replicas frozen on its disk, `docfed import` still waited after 75 s, although a majority had its rows.

**Cause.** After the quorum, `RemoteImport` waited for every replica, without a deadline.

**Fix.** The others get as long again as the quorum took, and at least 10 s. A replica that misses that is dropped from the import, and later copies a peer. A node whose disk probe hangs fails its running transfers.

**Test.** `StalledReplicaTest.importCommitsWithoutTheStalledOneOfThreeReplicas` and `onlyReplicaWithAStalledDiskRefusesAnImportAndReturns`. It was seen to fail without the fix.

**Cost.** A replica that is only very slow must copy the shard afterwards.
