# An outage of the commit log leaves an owner's rows locked

This bug is open, and no fix keeps the guarantees. A model tester killed two of three members while amendments were prepared. One transaction stayed prepared, and the owner's `UPDATE`, `ALTER TABLE` and creation of a slot waited until the log was back.

A transaction that has been released to its mediator may have been committed by a majority that is now unreachable, and acknowledged. Or its commit may never have arrived. The source's nodes see the same in both cases. A rollback would lose an acknowledged write in the first, and a commit would apply a refused one in the second. Transactions that were never released are already rolled back without the log.

An operator who prefers the owner's writes can end the transaction by hand. If that was the wrong outcome, the source diverges, and `source reconcile` repairs it.
