# An empty replica never became ready after an appended field

`operator/empty-replica-lacks-appended-values`

**Found by** a model developer, from an earlier lead, and independently a model tester of the operator's tools.

**How it showed.** A PostgreSQL shard with two replicas began empty, and a document was created. A column that had values was then appended as a field. A replica that was given an empty database stayed `recovering`, although the other one was ready.

**Cause.** An empty database matches the checksum of a shard that began empty, so the node replayed the log. The log holds only a checksum of the appended values, and a database that has applied a commit can take no copy. A forced mapping is recorded by the same kind of commit; the tester's replica stopped at it too.

**Fix.** Before its first commit, an empty replica already searched the log for imports that it can only copy. `LogFollower.needsCopy` now includes an adoption commit that covers any value. If every other replica reports that it lacks that commit or has unmapped data, the node replays as before, because a column's default can give the same values.

**Test.** `AdoptionTest.emptyReplicaGetsTheValuesOfAnAppendedField`, whose first case was seen to fail without the fix. The other two check the replay.

**Cost.** Such a replica waits while the other replicas are down, even where a replay would have given the values. The file `force-adoption` makes it replay.
