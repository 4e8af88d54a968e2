# A database is read with another mapping than the one that wrote it

`databases/withdrawn-mapping-loses-writes`, `operator/dropped-table-skips-pending-check`, `operator/backup-during-pending-mapping`, `operator/old-copy-after-remapping`

**Found by** a model tester of the managed databases. A model tester of the operator area found the other three while testing the first attempt.

**How it showed.** An edit maps a field to another column with equal values, and appends a field. The source restarts with it, and the mediator does not yet.

1. Amend the first field, and go back to the earlier file. The source is ready, and answers with the old value under the new `_version`. Seen on PostgreSQL and MongoDB.
2. After the first attempt, the same happened if the owner had also dropped the edit's new table or column.
3. After the first attempt, a backup from that moment did not restore: its own file was refused, and with the edited one MongoDB returned NULL for the field.
4. After an edit had mapped a copy of a MongoDB collection, a dump from before the copy's last refresh was served with the copy's stale rows.

**Cause.** A database's position is true only for the columns that were written, and nothing recorded which those were. A node compared its mapping with the one in the commit log, which changes later than the node's writes, and stays the same when a dump is restored.

**Options.** Refusing amendments while the edit is pending does not suffice: a node also applies the commits that it missed, and those that another replica has accepted.

**First attempt.** The node stored its pending definition in the log's metadata and in its directory. Neither follows a restored database, which gave cases 3 and 4. The comparison opened that whole definition, and took a failure to open it for a rename, which gave case 2.

**Fix.** `StoredMapping` is a record in the store's journal, so every dump has it. A node, a replica copy and a restore write it before any row. Each opening of the store first reads it, and if it is another mapping, compares the rows under both, in the recorded fields only. So going back works while no amendment has changed the remapped values, and is refused after one has. If the written column is gone, [the table's checksum decides](withdrawn-rename-is-refused.md). A later forced mapping supersedes the record.

**Tests.** In `WithdrawnEditTest`, each seen to fail without its fix: `keepsAmendmentsThatAPendingMappingHasWritten`, `refusesTheEarlierMappingAfterTheOwnerDropsNewColumns`, `servesThePendingMappingAfterAnEmptiedNodeWasRefused` and `comparesARestoredDatabaseWithTheMappingThatWroteIt`.

**Cost.** One journal record, and one more connection before each opening. Changing a pending mapping, going back, or restoring a dump from before a remapping takes a scan. Speed was not measured. A dump of an earlier release [has no record](earlier-database-has-no-mapping.md).
