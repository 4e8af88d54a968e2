# A restored log rolled back acknowledged amendments

## Symptom

A backup was restored into a second directory while the original cluster served. When the original's source node paused, the copy rolled back its prepared transactions, and 4 of 4,061 acknowledged amendments lost their live part. `docfed recover` did the same to transactions that the lost log had committed.

## Cause

A restored log keeps its cluster's id, so it took those transactions for its own, and for aborted because it lacked them.

## Fix

A transaction's name ends in the id of the log's history, which each restore replaces. One of another history is committed if the log has it, and is otherwise left to an operator.

`LiveDivergenceTest` restores a cluster beside such a transaction.
