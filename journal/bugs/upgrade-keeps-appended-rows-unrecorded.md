# A restore loses the rows that an earlier release adopted by an edit

`operator/upgrade-keeps-appended-rows-unrecorded`

**Found by** a model tester of the operator area.

**How it showed.** With the released build, take a backup, and then append a collection whose PostgreSQL table has rows. Upgrade, lose the database, and restore the backup. The node was `ready`, and complete answers had `items: []` at the same `_version`. The same edit after the upgrade gave 503.

**Cause.** Edits and forced adoptions of earlier releases have no [adoption commit](appended-collection-readopted.md).

**Fix.** A shard's first adoption now writes a marker to the log's metadata. No replica of a shard without it becomes ready until one has committed a fence, caught up, and committed a checksum. That covers the appended fields, or all fields if the shard has several adoption generations. A shard with neither only gets the marker.

**Limits.** The first replica to finish decides, also if it is one that had lost the values before. The others then report that, and `force-adoption` overrules it. The earlier release did not check an appended column's values. If one cannot be read, the node logs a warning and records nothing, since it would otherwise never become ready. The documents that a wider MongoDB view had selected are not covered.

**Tests.** `RemappedDatabaseTest.upgradeRecordsTheValuesOfAnEarlierAppendedField`, seen to fail without the fix. `upgradeToleratesAnUnreadableValueOfAnEarlierAppendedField` keeps such a node available. Only the tester's script covers an earlier forced adoption.

**Cost.** One fence, and one scan in each replica, at the first start of an affected shard. Not measured.
