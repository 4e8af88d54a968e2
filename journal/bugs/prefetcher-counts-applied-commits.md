# The log prefetcher counted commits that had been applied

`core/prefetcher-counts-applied-commits`

**Found by** a model tester, from reading the code. It was not shown on a running cluster.

**How it would show.** While a source node works through a series of large commits, reads of other documents wait for them again, once a sixteenth of the heap in small amendments has passed. No answer is wrong.

**Cause.** `LogPrefetcher` added up the inline rows of every commit that it had read, and never subtracted the applied ones.

**Fix.** `PendingCommits` counts the rows of the commits that it holds.

**Test.** `PendingAmendmentTest.appliedCommitsNoLongerCount...`, seen to fail without the subtraction.

**Cost.** None.
