# A constraint that was added after the trial stopped the whole shard

`postgres/k14-constraint-after-trial-stalls`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** The owner added a `CHECK` between an amendment's trial and its commit. The amendment got 200, the node stayed `recovering`, and queries of other documents failed too.

**Cause.** A node answered only once it had applied every commit.

**Fix.** While a trial of the refused commit fails, `RefusedCommits` reads the log ahead and collects the documents of the waiting commits. The node answers each subquery whose ids or range exclude those documents. Searches over all ids, and writes, still fail until the owner removes the cause, and so does everything after a restart of the node or behind a refused import or large amendment. Holding a table lock until the commit was rejected: the owner's DDL would queue for it, and the node's own write behind the DDL.

**Test.** `ChangeTrialTest.answersForOtherDocumentsWhileTheStoreRefusesACommit`.

**Cost.** Every 10 s the node repeats the write itself, and reopens its store if that fails.
