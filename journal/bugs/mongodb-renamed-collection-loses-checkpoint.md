# MongoDB loses its checkpoint when a mapping names another collection

`databases/mongodb-renamed-collection-loses-checkpoint`

**Found by** a model tester of the managed databases.

**How it showed.** `cluster up` applied a mapping that names an equal copy of a collection. The checkpoint was never saved again, and the next import failed, with the node `recovering`: "its checkpoint was dropped or restored". Seen in two clusters; the control passes.

**Cause.** The checkpoint holds the collections' UUIDs, to recognize a restore. It followed an added or a removed UUID, but not both at once. The inserts that made the copy also counted as another client's writes if they followed the checkpoint.

**Fix.** The checkpoint holds the names too, and follows every edit unless a name has another UUID. The state holds the time at which the node began to guard a collection, and earlier events of that collection are ignored. The comparison of the mappings covers them.

**Test.** `OwnerDocumentTest.savesCheckpointAfterACollectionIsReplacedByARecentCopy`, seen to fail without the fix.

**Cost.** One property in the checkpoint, and one in the state for each such collection.

**Later find.** A model tester of the operator area showed `operator/mongodb-out-copy-blocks-edit`: with a copy that `$out` had just made, the node stayed `recovering`, because "another client wrote". `$out` renames a temporary collection, and the event was compared with the time of that name. A rename of an unwatched collection now counts for its destination. `OwnerDocumentTest.acceptsARecentCopyThatAnAggregationHasMade` was seen to fail without that.
