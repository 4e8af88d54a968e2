# The error of a JDBC batch understated what had committed

Fixed as far as the protocol allows. A model tester of queries found it.

**How it showed.** Statement 401 of 600 failed, and the error said that 145 had committed. A client that resumed there repeated 255 writes.

**Cause.** pgJDBC sends a Sync within a long batch. The count also omitted statements that found no document.

**Fix.** The count includes those statements, and the message says that the batch's earlier requests have committed too. With the successes in `getUpdateCounts()`, it is the index of the failed statement. The server cannot state 400: the driver waits for the answer to each Sync, so the parts of one batch look exactly like separate batches.

**Test.** `WriteStatementTest.errorOfABatchLocatesTheFailedStatement`.
