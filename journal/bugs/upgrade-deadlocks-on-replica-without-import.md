# The upgrade deadlocked on a replica that had missed an import

`operator/upgrade-deadlocks-on-replica-without-import`

**Found by** a model tester of [the comparison of upgraded replicas](upgraded-replica-lacks-orphan-items.md), which caused it.

**How it showed.** Under release 77807e3b, one of three PostgreSQL replicas was down during a file import. After the upgrade all three stayed `recovering`, and queries got 503.

**Cause.** The intact replicas waited for the third one's item count at the latest commit. That release did not log imports, so the third could reach the commit only by copying a ready replica.

**Fix.** A replica that lacks an import's rows takes no part in the comparison, like an empty one. It is compared itself if it later gets past that commit without a copy.

**Test.** `UpgradedReplicaTest.doesNotWaitForAReplicaThatNeedsACopyOfAnImport`, which timed out without the fix.

**Cost.** None in speed or format. If only the lagging replica has the rows without a header, the others become ready without them.

**Leads from reading, not reproduced.** A replica whose database refuses a commit delays the others until that is corrected. A shard that was upgraded with one replica, or has had a forced mapping, is never compared.
