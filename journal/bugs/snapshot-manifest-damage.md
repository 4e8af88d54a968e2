# A truncated MANIFEST in a Raft snapshot gave a member an empty history

`storage/snapshot-manifest-damage`

**Found by** a model tester of the storage area.

**How it showed.** The MANIFEST in the leader's snapshot was truncated, and a follower started empty. It became ready. As leader it reported that the log ended at commit 0, and that a committed amendment was aborted.

**Cause.** RocksDB read the file as an older state, whose table checksums were valid.

**Fix.** A checkpoint has exactly its live table files, so `RocksDirectories.verifyCheckpoint` refuses one with a table file that its MANIFEST lacks. That also covers existing snapshots, backups and replica copies. JRaft's metadata file, whose index and term had no checksum, now has one in the snapshot.

**Test.** `KeyValueStoreTest.noShortenedManifestPassesForACheckpoint` and `LogIntegrityTest.leaderWithDamagedSnapshot...`.

**Cost.** None.
