# An aborted apply leaves the owner's table guarded

Fixed.

**Found by** a model tester of `cluster apply`.

**How it showed.** An edit adds a managed database, and is aborted for another reason. The owner's writes then failed with "managed by docfed".

**Cause.** The added node adopts its database before it votes, and an abort undid nothing.

**Fix.** `TentativeAdoption` removes the guards and side tables once the proposal is withdrawn, also while the node stops. It does so only if that node adopted the database, and it holds no commit. A node that is killed in between leaves them, and the manual's release removes them.

The test found a second cause. The validation wrote a file into the node's directory, which so did not count as new, and its checksum of the adopted rows outlived the abort.

**Test.** `DatabaseEditTest.releasesTheDatabaseOfAnAbortedAdditionAndRecordsACompletedOne`.
