# An owner's index build took a managed MongoDB source down

`writes/mongodb-index-build-stops-reads`. A regression of the fix of [`core/mongodb-lost-commit-reply-refuses-amendments`](mongodb-lost-commit-reply-refuses-amendments.md), which no release had.

**Found by** a model tester of the write path.

**How it showed.** The owner created ten indexes on a collection of 200,000 documents, while four clients amended it and one read by id. Five of the builds made the node `recovering` for about half a second, so that 41 queries and 295 amendments got 503. Before that fix, no query and one amendment failed.

**Cause.** An index build fails a concurrent trial with `LockTimeout`, or with `WriteConflict` "due to catalog changes". Both are transient errors, after which the store had to be opened again, although the trial had ended and held no lock.

**Fix.** These two errors of a trial give `OVERLOADED`, as another session's lock does in PostgreSQL, and the store stays open. A catalog change has the same code as a conflict with an abandoned transaction, so its message identifies it. If a server words it differently, the store is opened again, as before.

**Attempts that failed.** Exempting only `LockTimeout` left one outage in each of two runs. Aborting the source's open transactions after every failed trial, without a reopening, ended the outages. But in 25 index builds it interrupted two of the store's next commands, probably because `killSessions` hit a session that the driver's pool reused.

**Test.** `ManagedWriteTest.staysOpenAfterATrialThatMeetsALockedCollection`, seen to fail without the fix, and `recognizesTheErrorOfATransactionThatAnIndexBuildOvertakes`. In 35 index builds under the load above, no query failed, and 15 amendments got 429.

**Cost.** The amendment of such a trial gets 429 instead of 503.
