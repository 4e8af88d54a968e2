# A failed chunk of a bind join was read as "no rows"

`leads/failed-chunk-default-stores`, `mongo-http/failed-chunk-reads-as-empty`, `mongo-http/failed-chunk-reads-as-empty-mongodb`

**Found by** model testers of the MongoDB and HTTP stores, and of earlier leads.

**How it showed.** A query sent more ids to one shard than one call takes (16,384, or `max_bound_ids`). One call failed, through a reset connection, an ended PostgreSQL session, a MongoDB step-down or a 503, and the shard then answered again. The answer was marked complete, but lacked the failed call's rows: `count(*)` was 16,384 instead of 75,000, collections were empty, and `NOT EXISTS` was true for documents with items.

**Cause.** After a failure, `BindJoin` asks the shards that replied whether they hold the unknown ids, to prove that the failed partition does not. The failed shard counted as one that had replied if another of its calls had. It confirmed that it held the ids, which cleared the failure without the rows.

**Fix.** A source is asked only about the ids of its own successful calls, and an id that it holds is removed only from the unknown ids of other sources.

**Test.** `BindJoinTest.keepsTheIdsOfAFailedChunkUnknownAlthoughItsShardAnswersOtherCalls`, and `FailedCallDifferentialTest`.

**Cost.** None.
