# A forced mapping loses the amendments of the fields that it moves

`operator/two-shards-pending-mapping`

**Found by** a model tester of the operator area.

**How it showed.** A PostgreSQL source has two shards. Restart the first with `reference` mapped to an equal column, and amend that field in both shards. The second shard now refuses the edited file, and the first the earlier one. Both messages advise `force-adoption`, and that of `cluster up` could name the other shard's file. After a forced return from such an edit, all 4 acknowledged values were gone, also in the shard without the file. One shard gave the same on PostgreSQL and MongoDB.

**Cause.** Forced rows begin at position 0, so they replay the log. A forced mapping kept the database's position, which is true only for the columns that were written. Also, a node kept its refusal for as long as the log's mapping stayed the same, which a forced return does not change.

**Fix.** When a node replaces a `StoredMapping` from before a forced mapping, the same transaction lists the fields and tables with other names (`RemappedFields`). Before the node records or compares a checksum, `ForcedReplay` writes their last amended values, and then deletes the list. Other fields are not written, so a forced `unit` still reinterprets them. If the database refuses a value, the node stays `recovering` and names the document. A forced mapping ends a cached refusal, and the refusal names its shard and that shard's file.

**Options, not built.** Resetting the position would replay every field, and undo a forced `unit`. Copying the earlier column would overwrite the owner's values that the operator wants to adopt, and needs a column that may be gone.

**Tests.** `WithdrawnEditTest.forcedMappingKeepsTheAmendmentsOfEveryShard` and `forcedColumnGetsSwappedUniqueValuesOnceItAcceptsThem`, and the properties in `ForcedMongoMappingTest`, each seen to fail without the fix.

**Cost.** After a forced mapping with other names, two passes over the shard's commits, and a history read, a fetch and a trial for each amended document. Not measured.

**Since then.** A mapping is part of the [cluster definition](../cluster-definition.md), so all shards switch at one commit, and no node writes with a pending one. `MappingEditTest.shardsNeverWriteWithDifferentMappings` replaces the tests above.
