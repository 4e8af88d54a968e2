# A damaged MANIFEST left a gap in a store that looked current

`storage/manifest-tail-damage`

**Found by** a model tester of the storage area.

**How it showed.** One bit was flipped in a record's length in the embedded store's RocksDB MANIFEST, or the file was truncated. The node became ready, and counted 6 of 141 orders in a complete answer.

**Cause.** RocksDB takes such a record for the end of the file, forgets the later table files, and replays the newest write-ahead log, which has the newest position, over that older state.

**Fix.** Before a database opens, `RocksDirectories` opens it read-only with a filter that skips the write-ahead log and records its sequence numbers. The log must continue where the table files end. The Raft log has the same check.

Rejected without building them: a chain of records in each batch, which needs a lock and covers no existing directory, and `track_and_verify_wals`, which covers no existing log file either.

**Test.** `KeyValueStoreTest.noShortenedManifestLeavesAGapInTheWrites`.

**Cost.** A start reads the write-ahead log twice.
