# Two clusters replace each other's id of an encrypted audit storage

**Found by** a model tester of backups, by reading. It was not reproduced on processes.

**Cause.** Two mediators of one name that share an empty `audit_storage` could both write a random `encryption.id`. The first one's file, whose local copy was deleted, then did not decrypt.

**Fix.** The id of a new audit storage is made of the mediator's name, so both write the same. A backup keeps its random id, and claims its directory first.

**Test.** `AuditMoverTest.fileStaysReadableAfterAnotherClusterHasInitializedTheStorageToo`. It failed without the fix.
