# Increments omit accounts and saved searches

**Found by** a model tester of the known bugs.

**How it showed.** A restore had two amendments, but neither the user nor the saved search that preceded them.

**Cause.** Both are stored in the log without a commit, and increments held only commits.

**Fix.** An increment also saves the log's metadata and the searches whenever they have changed, with the commit that they do not follow (`MapVersions`). Alerts are not saved: the evaluator returns to its checkpoint in the full backup, and finds them again. Users stay suspended after a restore, because the last interval may have had a revocation.

**Test.** `IncrementGapTest.restoreHasTheImportsEditsAccountsAndSearchesAfterTheFullBackup`. Without the fix it failed before its assertions on accounts, at the end of the increments, so those were not seen to fail. The tester's script holds.

**Cost.** Each version is a whole copy, at most one in each interval. Differences would be smaller, but a restore would have to read all of them.
