# Replay merged amendments, which the owner's triggers refused

`postgres/replay-batch-breaks-triggers`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** A history trigger had the key `(order_id, now())`. After a restore, the node could never replay two amendments of one document.

**Cause.** A recovering node applied several commits in one transaction.

**Fix.** `ReplayBatch` applies them singly unless the store's changes are independent.

**Test.** `ChangeTrialTest.replaysDependentCommitsSingly`.

**Cost.** Replay takes a transaction for each commit on tables with triggers or foreign keys.
