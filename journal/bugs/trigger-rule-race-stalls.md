# Concurrent amendments passed a trigger singly, and stopped the shard

`postgres/trigger-rule-race-stalls`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** A trigger subtracted each order from a stock with `CHECK (available >= 0)`. Four concurrent creates got 200 although the stock allowed one, and the node could not apply the second.

**Cause.** Each trial saw only committed rows, and nothing was reserved for triggers.

**Fix.** On tables with triggers, `ChangeTrials` also tries a change after the undecided ones of other documents, and answers `OVERLOADED` if it fails only then. Allowing one undecided change at a time would have refused concurrent amendments under any audit trigger. When abandoned intents block or slow down others, the node commits a fence and expires them. Imports and amendments of more than one chunk are not repeated in other trials, so a race with them can still stop the shard.

**Test.** `ChangeTrialTest.triesChangeAfterUndecidedOnesUntilTheyHaveCommittedOrBeenFenced`.

**Cost.** On such tables a write needs a majority of the replicas, and triggers fire in more trials.
