# Read-only MongoDB served old rows through mongos

`mongo-http/mongodb-router-stale-snapshot`

**Found by** the model developer of mongodb-stale-snapshot.md, as what that fix left open.

**How it showed.** The secondary of a primary-secondary-arbiter shard was killed, and one router acknowledged an update with `w: 1`. A snapshot read through a second router returned the old value. Through the first, it blocked until its timeout. A first test wrote through the store's own router, and so showed only that timeout.

**Cause.** A router takes a snapshot at the last time that it has seen. Its `hello` has no commit point, so `MongoStore` did not wait.

**Fix.** `ShardMajorityWait` reads one id from every shard of each collection, which gives the time of the latest write. It then waits for a majority read after that time. After about 6 s without one, the source is unreachable.

**Test.** `ShardedClusterTest`, on a real router with one shard. It got an answer instead of an error before the fix. Several shards were not tested.

**Cost.** Two more round trips for each collection and subquery, not measured. The source is unreachable while any shard of its collections lacks a majority.
