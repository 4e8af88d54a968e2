# A database's failover lost a reserved unique value, and the shard stopped

`core/failover-loses-reserved-value`

**Found by** a model tester of the core area.

**How it showed.** An amendment that set a `UNIQUE` column to `x` was prepared, and its mediator was paused for about 3 s. PostgreSQL failed over to a standby that lacked the intent. A second amendment set `x` on another document, and both got 200. The node then stayed `recovering` with "duplicate key value violates unique constraint", and searches got 503. With a standby that had the intent, the answers were 200 and 400. The same happened when the first write was an import that had passed its trial.

**Cause.** A reservation is only in the store: in the journal for an amendment, and in the staged rows for an import. A node that opened its store again rebuilt its reservations from there, and became ready while the writes that it had acknowledged earlier could still commit. By the code, a restored dump, an emptied or copied replica, the undecided changes of tables with triggers, and MongoDB's unique indexes had the same gap.

**Fix.** Before a node acknowledges a write that excludes others, `ReservationRegistry` records its shard in the log's metadata. After each opening of its store, a node of a recorded shard commits a fence, and applies the commits before it, before it becomes ready. The log then rejects the earlier amendments, and their mediators prepare them again. An import passes a fence, so the node first changes an id in the metadata. An importer that sees a new id has the shard try its part again, and fails with 503, uncommitted, if the part is gone.

In the tester's case the answers are now 400 and 200. With an import they are 503 and 200.

Rejected without building it: a fence after every opening of an external store. A fence restarts the amendments in progress on all shards, and most tables reserve nothing.

**Test.** `ChangeTrialTest.invalidatesLostReservationsBeforeItIsReady` and `StagedImportTest.commitsAfterAnInvalidationOnlyIfTheShardAcceptsItsPartAgain`, both seen to fail without the fix.

**Cost.** One metadata write in a shard's lifetime. Each start or reconnection of a node of such a shard takes a metadata write and a commit number, and restarts the amendments in progress. A shard that has already committed both values still needs its constraint dropped.
