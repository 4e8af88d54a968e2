# A retry after a failed RETURNING committed again

Fixed. An independent tester found it.

**How it showed.** With one source down, `UPDATE ... SET total = total + 100 RETURNING *` committed, consumed its `amendment_id`, and failed with `HV00N`. A client that retried as the manual says raised the total by 400.

**Cause.** `RETURNING` is a query after the commit, and its errors kept their SQLSTATEs. So did those of a batch's later statements.

**Fix.** Any failure after a statement's commit is `40003`, names the id, and sets a chosen id again. A retryable SQLSTATE after an earlier statement's commit becomes `40003` too. Evaluating `RETURNING` before the commit was rejected: it needs a query over uncommitted rows, and `_version` is not known yet.

**Test.** `TransactionTest.failureAfterACommitInvitesNoSecondCommit`, which failed before.
