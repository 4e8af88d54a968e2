# A restore from a backup of format 1 lacks items

**Found by** a model tester of the operator area.

**How it showed.** A PostgreSQL source holds a secondary part of the header and the items. Order 2 has an item, but no row in that header table. After `restore --all` from a backup of 77807e3b, a complete answer had `items: []`.

In a second form, a shard was upgraded with one replica. A later replica, restored from the old backup, lacked the item of the absent order 99. Once that order was created, the replicas gave different answers at one `_version`.

**Cause.** That release's export omits items without a header. The checksum that protects visible ones is in the log, which `--all` replaces. The comparison of item counts was skipped for a shard with one replica, and never repeated.

**Fix.** [`restore` finds the documents in doubt, and every upgrade records the item keys](../restore.md#items-that-format-1-omitted). This reverses [an earlier fix](upgrade-refuses-backup-without-orphans.md): a copy without the headerless items is refused again, and now names them.

**Test.** `HeaderlessItemsTest`, and `UpgradedReplicaTest.refusesTheIncompleteCopyOfAShardThatWasUpgradedWithOneReplica`, which failed without the fix.

**Not fixed.** If every database with such an item is lost before the upgrade to format 3, and its document had no header in any source at the backup, nothing records that the item existed. No fix is possible: the backup is the same with and without that item, and so is the log, which never held adopted rows. `restore` now warns for every source whose backup may lack such items. That warning has no test.
