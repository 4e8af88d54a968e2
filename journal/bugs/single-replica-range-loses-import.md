# An import into a range with one replica had only one copy

**Id:** `operator/single-replica-range-loses-import`

**Found by** a model tester of the operator area.

**How it showed.** An embedded source had two replicas, and a later range had one node, as in the manual's example of growing a source. After an import into that range, the node lost its directory. It stayed `recovering` with "it lacks the documents imported by commit 1, and has no replica to copy".

**Cause.** `LoggedLoad.isNeeded` used `Source.replicaCount`, which in a cluster is the node count of shard 0. A cluster file can give each shard another count.

**Fix.** The importer counts the replicas that it writes to, which come from the topology.

**The same mistake elsewhere.**

- `Adoption.mayReplaceEntry`: if shard 0 of an added PostgreSQL source had one replica, a second replica of another, unattached shard was accepted with different rows.
- `Adoption.isSuperseded` and `LogFollower.findUnloggedImport` skipped their checks in that layout. All three now use the shard's own nodes.
- `cluster profile` divided a source's size by the count of shard 0. It now divides each node's size by the count of its shard.
- MongoDB's `ManagedSetup` is correct, because it also refuses a second shard. The store cannot differ between a source's shards.

**Tests.** `ImportCopyTest.onlyReplicaOfARangeLoadsTheImportIfTheFirstShardHasTwo` and `AdoptionTest.unattachedShardRefusesStaleDatabaseIfTheFirstShardHasOneReplica`. Both failed without the fix. No test has unequal counts for `isSuperseded`, `findUnloggedImport` or `cluster profile`.

**Failed attempts.** Two other adoption tests passed without the fix, and were dropped: a forced adoption on one of two replicas, and rows that were corrected after an id conflict.

**Cost.** Each commit-log node now stores the file imports of such a range; not measured. A range with several replicas no longer uploads its imports merely because shard 0 has one. No format changes. Imports that such a range received before the fix are not in the log, and need a backup.
