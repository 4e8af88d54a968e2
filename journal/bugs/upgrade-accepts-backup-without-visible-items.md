# The upgrade accepts an earlier backup that lacks visible items

`operator/upgrade-accepts-backup-without-visible-items`

**Found by** a model tester of the operator area.

**How it showed.** A managed PostgreSQL source holds a secondary part of the header and a collection. Order 2 has a payment, but no row in that source's header table. A backup of release 77807e3b, restored to the shard after the upgrade, gave a ready node and `payments: []`.

**Cause.** That release's export omits those items. [The upgrade's checksum](upgrade-refuses-backup-without-orphans.md) omitted them too, although they are visible. Without an appended field, there was no checksum.

**Fix.** The checksum skips the ids without a header only if the header's view lists all documents. Otherwise the upgrade counts the shard's ids and headers, and records all item keys if they differ.

**Test.** `RemappedDatabaseTest.upgradeRefusesACopyThatLacksVisibleItems`, which failed without the fix.

**Cost.** Two counts at the first start of such a shard, and a fence and a scan if they differ. Not measured. Restoring an earlier backup to that shard then needs `force-adoption`, even if the omitted items belong to no document, which the node cannot tell.

**Not fixed.** The earlier backup still lacks the items. A restore of the whole cluster from it also restores a log without the checksum, so nothing detects that.
