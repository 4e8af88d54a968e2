# The upgrade refuses the earlier release's latest backup

`operator/upgrade-refuses-backup-without-orphans`

**Found by** a model tester of the mapping area.

**How it showed.** A managed PostgreSQL source has an item without a header, and the released build has appended an item field. A backup from after that edit, restored after the upgrade, left the node `recovering` with "lacks the values that shard shop adopted at commit 4". So did a replica that the released build had copied. No release had the bug.

**Cause.** The released export omits rows without a header, and [the upgrade's checksum](upgrade-keeps-appended-rows-unrecorded.md) included them.

**Fix.** If the source holds a header, that checksum skips the ids without one.

**Not fixed.** Such a backup still lacks those rows. A replica without them is [refused if another has them](upgraded-replica-lacks-orphan-items.md).

**Test.** `RemappedDatabaseTest.upgradeAcceptsACopyThatLacksTheItemsWithoutAHeader`.

**Cost.** One header lookup for each 2,048 ids of that scan. Not measured.
