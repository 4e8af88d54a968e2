# A replica that an earlier release copied lacks the rows without a header

`known/upgraded-replica-lacks-orphan-items`.

**Found by** a model tester of upgrades and adoptions.

**How it showed.** A managed PostgreSQL source with two replicas has an item of order 99, which does not exist. Release 77807e3b fills the empty replica. After the upgrade, order 99 is created. One replica answers with the item and the other without it, both at `_version` 2.

**Cause.** That release's copies omitted such rows. Copies now include them, but an existing copy is recorded as matching the adopted rows, and nothing compared the replicas.

**Fix.** `ReplicaComparison`. A copy has a subset of the original's items, so each replica of an upgraded shard counts its items at one snapshot, and asks the others for their count at the same snapshot. It becomes ready if it equals a replica that has passed, or if all have answered and none has more. Empty and refused databases are ignored. The store's journal records a pass. A fence at the upgrade separates the earlier copies and backups from the later ones, which need no comparison. The refused replica keeps its rows until the operator empties it. A managed MongoDB source has one replica, so only PostgreSQL is compared.

**Rejected without being built.**

- A checksum of all keys in the log would also refuse that release's backups when no replica has the rows any more.
- Putting the joined rows into the create's commit helps only if the mediator has read the complete replica.
- Comparing only the rows without a header misses an order that was created before the comparison.
- Letting the original skip the wait: the earlier release overwrote a copy's marker with the adopted checksum, so the journal does not tell which replica is the original.

**Tests.** `UpgradedReplicaTest`. With the comparison disabled, three of its four tests failed, because the replica that differs was ready. The fourth keeps equal replicas available. The known-issue script imitated the earlier release with the current one, whose journal records now mark the copy as complete, so it no longer reaches the comparison. It was rerun with a build of 77807e3b making the copy, on 200,000 orders with 1,000,000 items. The copy was refused, also when order 99 was created before the upgrade, and both replicas answered with the item after a new copy. Without the item, both became ready.

**Cost.** One fence, and one scan of each replica's item keys. Not measured by itself. Availability: after the upgrade, the shard answers only once all its replicas have started and caught up, or an adoption is forced. A replica that is later restored from an earlier release's backup waits in the same way, unless one that has passed answers. `cluster up` keeps waiting for a refused copy, and prints the reason. There is a new journal record, a new metadata key and the RPC method `COUNT_ITEMS`. The format version stays 2.

**Limits.** An earlier backup still lacks the rows, and is served without them if no replica has them. A store that has passed is not compared again. So if all replicas are restored from an earlier backup, and one then gets a dump from after its pass, they differ again. That follows from the code, and was not run.
