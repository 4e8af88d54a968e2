# A shard adopted its empty replica

`operator/empty-replica-wins-adoption`

**Found by** a model tester of the operator area.

**How it showed.** A planned cluster had a managed PostgreSQL partition with two replicas, one with rows and one empty. The one with the rows started first, as the manual asked, the empty one 25 s later, and the other partition last. The empty replica became `ready`, and complete answers had 0 of 3 documents. Creating an existing id got 200. The replica with the rows stayed `recovering`, and its message suggested an empty database. An added source had the same race. So had an appended collection whose table had items in only one replica's database: the empty table was recorded, and the replica with the items was refused.

**Cause.** The first checksum in the commit log is final, and an empty database is the fastest to record one. A node with rows first checks their values, compares their ids with every other partition, and scans them. A managed MongoDB source has one replica, and so no such race.

**Fix.** `AdoptionPoll` asks the shard's other replicas whether they have rows to adopt. While the log has no checksum, an empty store neither records one nor applies a commit until all have answered no. A replica that does not answer may have rows. The checksum of an edit follows the same rule if it covers no value. The order of the starts no longer matters. `force-adoption` starts an empty shard without its other replicas, and, on the replica with the rows, repairs a cluster that has met the bug.

**Rejected.** Recording a checksum before the partition check keeps the race during the node's check of its values and its scan, and whenever the commit log starts last.

**Test.** In `AdoptionTest`, `emptyReplicaWaitsForRowsThatAwaitAnotherPartition`, `emptyReplicaOfAnAddedSourceWaitsForTheRows` and `adoptsAnAppendedCollectionFromTheReplicaThatHasItems` failed without the fix. Others cover `force-adoption`, and edits for which no replica has rows. Three earlier tests and `ShardCluster` waited for one empty replica before they started the next. They now start all first, with the same assertions.

**Cost.** The first start of an empty external shard needs all its replicas. Later starts ask none. One new RPC method. If replicas have different rows, and none is empty, the first checksum still decides.
