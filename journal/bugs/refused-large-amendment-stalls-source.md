# A large amendment stops the amendments of a table with a trigger

`sources/refused-large-amendment-stalls-source`. **Open:** no fix has been completed.

**Found by** a model tester of the fixes for managed databases.

**How it showed.** Another source refused a create of 100,000 items. Every amendment of the items' table, which had a trigger, then got 503 for at least 71 s. Before commit 4d11b8cd the delay was 2 s. In one later run a valid create, the script's control, also delayed them for 64 s.

**Cause,** from reading the code. Since that commit, `ChangeTrials` repeats an undecided large amendment in the trial of every other one, for a minute. The commit stays, because without it a race with a trigger's rule stops the shard until an operator acts.

**Proposed fix.** Fence an abandoned large amendment early, instead of repeating it.

**Test.** The script of this name in `docfed-system-tests/src/test/known-issues`, which is expected to fail.
