# Concurrent amendments passed a trigger singly, and stopped the shard

`postgres/trigger-rule-race-stalls`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** A trigger subtracted each order from a stock with `CHECK (available >= 0)`. Four concurrent creates got 200 although the stock allowed one, and the node could not apply the second.

**Cause.** Each trial saw only committed rows, and nothing was reserved for triggers.

**Fix.** On tables with triggers, `ChangeTrials` also tries a change after the undecided ones of other documents, and answers `OVERLOADED` if it fails only then. Allowing one undecided change at a time would have refused concurrent amendments under any audit trigger. When abandoned intents block or slow down others, the node commits a fence and expires them.

**Test.** `ChangeTrialTest.triesChangeAfterUndecidedOnesUntilTheyHaveCommittedOrBeenFenced`.

**Cost.** On such tables a write needs a majority of the replicas, and triggers fire in more trials.

## Imports, large amendments and the order of commits

**How it showed.** In a model developer's tests, a node accepted a change while a conflicting chunked amendment or a tried import could still commit, and an import while a change could. PostgreSQL's store accepted three imports for a stock of two. A change was also accepted although it made an undecided one fail by committing first.

**Cause.** Only small amendments counted as undecided, and only one order was tried.

**Fix.** A change waits briefly for an undecided large amendment, and then repeats its chunks from the log. Fencing it after three seconds was rejected, because it may be waiting for a slower source, and would never commit under load. After a restart its chunks' order is unknown, so it is fenced. An import waits for the undecided changes, and keeps new ones out until it is attached or its lease expires. It is also tried after all other staged imports. A change is tried both before and after the undecided ones. Other orders of three or more writes are not tried.

**Test.** In `ChangeTrialTest`: `triesChangeAfterUndecidedChunks`, `fencesChunksFromBeforeARestartBeforeItAcceptsAChange`, `acceptsNoChangeWhileACheckedImportCanCommit`, `acceptsNoImportWhileAPreparedChangeCanCommit` and `triesChangeBeforeUndecidedOnes`. `TrialTest.triesImportAfterAllOtherStagedImportsUnderATrigger`. All failed without the fix.

**Cost.** Only on tables with triggers: one more trial for concurrent amendments, and 429 for an amendment that has waited 7 seconds for an import or a large amendment. An import needs a majority of the replicas.
