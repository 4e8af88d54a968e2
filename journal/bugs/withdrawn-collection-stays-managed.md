# The table of a withdrawn collection stays managed

`operator/withdrawn-collection-stays-managed`

**Found by** a model tester of the operator's tools.

**How it showed.** Restart a PostgreSQL source with an appended collection, and go back to the earlier file before a mediator restarts. The owner's writes to that table are still refused. If the owner drops the table or its triggers, the source stays `recovering`. Seen in two clusters; the control passes. On MongoDB (one run, no script) the validator stays too, and after the owner has removed it and added a row, appending the collection again makes the node exit with "has 6 documents instead of 5".

**Cause.** `state.guarded_tables` never loses a name (`WriteGuard.checkGuards`), and MongoDB keeps `row_count_N` (`ManagedSetup.isNew`).

**A second symptom**, which a model developer found in the code: MongoDB's stored checkpoint kept the withdrawn collection's id, so the node could never save it again, and failed with "its checkpoint was dropped or restored".

**First attempt.** The source stopped checking that table's guard, so that the owner could drop it. The store cannot release the table when it opens: the log has not confirmed its file by then, and an outdated file would release a table that is still managed.

**Fix.** `ViewActivation` calls `Store.releaseUnmappedTables` once the node is ready and its definition is the one in effect. No edit can be recorded from then on, because each needs this node's confirmation. On PostgreSQL, one transaction drops the triggers, the checksum and the name in `guarded_tables`. It runs on a pooled connection with a lock timeout of 20 ms, and is repeated every 2 s, so an owner's long query delays nothing else. On MongoDB, the state now lists the guarded collections. The node deletes the fragment's counts and restores the owner's validator, unless another source's state lists the collection. The checkpoint follows a withdrawal as it follows an appended collection. A table that a changed mapping has left is released in the same way.

**Test.** `AppendedFieldTest.releasesWithdrawnTableOnceItsLockIsFree`, `OwnerDocumentTest.releasesWithdrawnCollectionAndAdoptsItAgain` and `savesCheckpointAfterACollectionIsWithdrawn`, each seen to fail without the fix. `LaterAdoptionTest.withdrawnCollectionIsReleasedButOneInEffectIsNot` also starts a node with an outdated file.

**Cost.** Three statements at each start, and one more property in MongoDB's state. A MongoDB collection that was withdrawn under an earlier release is not listed there, so its owner restores its validator.

**Later finds.** With several shards, a withdrawn edit [kept its checksum](withdrawn-edit-keeps-checksum.md), and a node that was still scanning [could record it](edit-recorded-after-withdrawal.md).
