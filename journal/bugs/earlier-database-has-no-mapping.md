# A database of an earlier release is read with another mapping than the one that wrote it

`databases/earlier-database-has-no-mapping`

**Found by** a model that read the fix of [withdrawn-mapping-loses-writes](withdrawn-mapping-loses-writes.md). Cases 1 to 3 were reproduced on databases that the released build had written.

**How it showed.**

1. Copy a MongoDB collection, amend the original, and take a dump. Upgrade, refresh the copy, map it, and restore the dump. The node was `ready`, and answered without the acknowledged amendment.
2. Force another column at the first start after the upgrade. PostgreSQL reported that its rows differ. MongoDB deleted `force-adoption`, and then asked for that file. Neither became ready.
3. Map an equal, recent copy of a MongoDB collection at that start. The node reported that "another client wrote".
4. Replace a constant and remap a later field at that start. PostgreSQL matched the checksum's columns by position, and refused.

**Cause.** Such a database has no `StoredMapping`, and was taken to have the log's current mapping. At the first start, the log has no definition that a force could replace. The stores' own records lack the fields (PostgreSQL) and the collections' names (MongoDB).

**Fix.** If the mapping has changed at the first start, the first shard records the earlier one as the source's definition, so the change is an ordinary edit. Before its first other mapping, each shard writes its initial one to the log's metadata, and that stands in for the record of an adopted database. The stores get the earlier mapping in a `Remapping`, and complete their records from it. An upgrade without an edit opens the store as before.

**Limits.** The earlier mapping comes from the federation file that the earlier release left in the node's directory, or else from the first recorded definition. A dump from before a remapping under the earlier release is not recognized.

**Tests.** `RemappedDatabaseTest`: `refusesAStaleDumpOfAnEarlierReleaseAfterARemapping`, `upgradeReplacesAConstantAndRemapsALaterField`, and the forced mappings with `isUpgrade`, each seen to fail without the fix.

**Cost.** One metadata record for each remapped shard, and one more connection before a database without the record opens.
