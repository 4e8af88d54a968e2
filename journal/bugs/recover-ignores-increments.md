# `recover` loses amendments that increments hold

**Found by** a model tester of the known bugs.

**How it showed.** 10 of 10 amendments of an embedded partition were lost, and the report said that the sources agree.

**Cause.** `recover` read only the full backup's log.

**Fix.** It replays the increments first, as `restore` does. The report always gives the time after which lost stores lack their amendments. It also counts the commit numbers that no database accounts for. Making those a doubt was tried: a node's restart takes a number too, so an intact recovery was refused. `--undecided rollback` waits until the doubts are accepted, because a later copy may prove such a transaction. A live database without a ledger is a doubt too, which a model tester of the operator's tools found.

**Test.** `IncrementGapTest.recoverKeepsTheIncrementsAndReportsTheCommitsAfterThem` and `LiveLogLossTest`. Both failed without the fix, the latter before its assertion on the ledger.

**Amendments that were prepared, and not applied.** If an increment has the commit, the database now applies it. For a later one no fix is possible. Take two runs in which every database has prepared an amendment. In one, the log commits it and the client is told so. In the other, the log loses its majority first, and the client is later told that it was aborted. If the log is lost before any database hears of the outcome, both leave the same disks, and each decision is wrong in one. Only a second synchronous copy of the decision, which is a log, would help. So `recover` lists the documents, saves the rows, and exits with 1.

If another database has applied the amendment, the outcome is known, but not that the intent is that amendment's: it has no id, and an aborted attempt on the same document looks alike. Completing it needs an id in every intent, which was not built.
