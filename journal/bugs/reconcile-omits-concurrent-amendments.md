# `source reconcile` omitted the amendments that were in progress at a restored point

**Found by** a model tester of the operator's commands.

**How it showed.** After a restore under eight clients, 39 documents had only their live part, and the command listed 32. `--keep-newer` then committed the ids of all 39.

**Cause.** The listing began at the commit number of the log's last attempt, but a record's number is its amendment's read snapshot.

**Fix.** It reads all records, as `--keep-newer` does, and says when it ends at 1,000.

**Cost.** One lookup in the log for each record that the ledger retains.

**Test.** `LiveDivergenceTest.restoreTheCluster`.

The test was not run without the fix. The tester's script showed the bug.
