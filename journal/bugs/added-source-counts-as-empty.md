# An added source counted as empty in complete answers

`known/added-source-counts-as-empty`, `known/added-source-detached-after-id-collision`

**Found by** a model tester of the known issues.

**How it showed.** A PostgreSQL partition with three rows was added, and one of two mediators had restarted. It answered `count(*)` with 0, marked complete. A create through it could also take one of the new partition's ids. The partition then stayed detached, and its rows were missing from complete answers until an operator acted.

**Cause.** A shard that was not yet attached answered every subquery with an empty result.

**Fix.** It refuses with `SOURCE_UNREACHABLE` while its attachment is pending, so queries that need it fail or are partial, and creates cannot miss its ids. Snapshots from before a committed attachment still read it as empty. A mediator with the old file can still create a colliding id. Queries that need the source are then refused until that document is dropped.

The refusal alone left a gap of a few hundred milliseconds in which no mediator answered: from the stop of the last outdated one until the attachment. A subquery therefore waits up to 2 s for the attachment, and is then answered at its earlier snapshot.

**Test.** `PostgresSourceTest` was seen to fail without that wait. `FederationEditTest`. Three of its tests asserted the empty answers, and now require the refusal and the partial answer.

**Cost.** Between the first mediator's restart and the attachment, the restarted mediators refuse the queries and creates that need the new source, each after up to 2 s for every round of subqueries.
