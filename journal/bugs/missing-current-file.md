# A missing `CURRENT` file made a source delete its segments

`storage/missing-current-file`

**Found by** a model tester of the storage area.

**How it showed.** `data/store/manifest/CURRENT` was removed from a stopped source. The first start failed. The second was ready, counted 3 of 113 orders in a complete answer, and had deleted every segment.

**Cause.** RocksDB took the directory for a new database, and the failed start left an empty MANIFEST, over which the second start replayed the newest write-ahead log. All segments then counted as leftovers.

**Fix.** `RocksDirectories` refuses a directory that has data but no `CURRENT` before RocksDB writes anything: the manifest, the archive and the Raft log. Unlisted segments move to `quarantine` until the node is ready, and move back if the manifest lists them again. A store is renamed before it is deleted. A missing `identity` or `FORMAT` file is no longer recreated over data.

**Test.** `KeyValueStoreTest.storeWithoutItsCurrentFile...` and `SilentDamageTest.olderManifest...`. `LogIntegrityTest` and `DirectoryIntegrityTest` remove, truncate and flip a bit in each file of each kind of node directory.

**Cost.** The leftovers of a crash take disk space until the node is ready.
