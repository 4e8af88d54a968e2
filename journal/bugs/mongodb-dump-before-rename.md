# A MongoDB dump from before a rename needed its checkpoint dropped

`mongo-http/mongodb-dump-before-rename`

**Found by** a model, as a consequence of the fix for [mongodb-replaced-collection-unchecked](mongodb-replaced-collection-unchecked.md).

**How it shows.** The owner renames a managed collection, and an edit follows that. Later the owner restores an earlier dump, and renames the collection again. The node refuses it as "not that collection under a new name", until the checkpoint is dropped, as the message and the manual say.

**Cause.** The checkpoint recognizes a renamed collection by its UUID, and a restore gives every collection a new one.

**Options.** Accepting any collection of a restored database would serve a stale copy whose original the owner has dropped. The guard's validator is no proof either, because a copy by `mongorestore` has it too.

**Fix.** In a restored database, `RenameHistory` looks in the change stream for the last event that created or removed the new name. It must be a rename from the checkpoint's name. If the oplog no longer has it, the node refuses as before, and names the remedy.

**Test.** `OwnerDocumentTest.acceptsARestoredCollectionUnderANewNameOnlyIfItWasRenamed`, which failed without the fix.
