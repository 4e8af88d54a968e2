# Read-only MongoDB served old rows while a secondary was down

`mongo-http/mongodb-stale-snapshot`

**Found by** a model tester of the MongoDB and HTTP stores.

**How it showed.** The secondary of a primary-secondary-arbiter set was killed. 45 s after the owner's update, delete and insert, complete answers still had the old rows.

**Cause.** A snapshot session reads at the majority commit point, which had stopped.

**Fix.** Before each subquery, `MongoStore` waits until `hello` reports a majority time at or after the primary's last write. If that time stands still for 5 s, this and later subqueries get `SOURCE_UNREACHABLE` until it advances. Reading without a snapshot instead could tear a document. A router reports no such time, so nothing changed for sharded clusters.

**Test.** `ReplicaSetTest.isUnreachableWhileTheMajorityCommitPointHasStopped`.

**Cost.** One more round trip for each subquery, and a wait for replication. Such a set is unreachable while its secondary is down.
