# A large amendment passed its trial in chunks, and stopped the shard

`postgres/chunked-amendment-stalls`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** One amendment deleted an item and inserted 8,000, the last of which referred to it by a foreign key. It got 200, and the node could never apply it.

**Cause.** Each chunk was tried alone against the stored rows.

**Fix.** A store reports its `ChangeDependence`. If chunks can depend on each other, they are tried in order in one transaction, and deferred constraints are checked after each, as their commits would.

**Test.** `ChangeTrialTest.triesDependentChunksInOneTrial` and `TrialTest.checksDeferredConstraintAtTheEndOfEachChange`.

**Cost.** On tables with triggers or foreign keys, the shard's other amendments wait for the whole trial. Each prepare has one more catalog query.
