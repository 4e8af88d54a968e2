# PostgreSQL connections held memory outside the budget

`access/prepared-statement-memory`, `access/catalog-cursor-memory`

**Found by** a model tester of the access area. Incomplete messages and the plan cache's lock were leads.

**How it showed.** Thousands of `SELECT $32767` statements, or hundreds of open catalog cursors, made a mediator with 1 GiB exit on OutOfMemoryError.

**Cause.** A connection's limits counted characters of SQL, and nothing limited the sum of connections. Savepoints, incomplete messages, unread output and running catalog queries were not reserved either. The lock for large statements ignored the deadline.

**Fix.** `ConnectionMemory` reserves all of them by heap size, from one ticket that a user's connections share. A message that does not fit is skipped, and only its statement fails. `CancellableWait` ends the wait for the lock at the timeout or on cancellation.

**Test.** `PostgresMemoryTest`, whose six tests failed without the fix, and `EvaluationLimitsTest.waitForAnotherLargeStatementEndsWithTheDeadline`, which was not run without it.

**Cost.** One user's connections hold at most half the budget. 16 KiB of each connection, and messages sent before the login ends, are not reserved. Speed was not measured.

**Failed attempts.** A first draft left 128 KiB unreserved, which is 2.4 GiB at 20,000 connections.
