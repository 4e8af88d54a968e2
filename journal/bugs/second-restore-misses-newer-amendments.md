# After `--keep-newer`, a second restore caused no divergence

**Found by** a model tester of the operator's commands.

**How it showed.** The cluster was restored, the newer amendments were kept, and it was restored to an earlier point. The source streamed at once, with halves of amendments whose ids read `aborted`.

**Cause.** `--keep-newer` leaves a watermark without an attempt, which every log took for its own.

**Fix.** If such a watermark is of another history, the ledger's records are compared with the log. That happens once for each history.

**Test.** `LiveRestoreTest.divergesFromAmendmentsThatAnotherHistoryHasAccepted`.

The test was not run without the fix. The tester's script showed the bug.
