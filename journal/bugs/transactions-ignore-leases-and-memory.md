# Transactions starved large amendments, and exhausted the heap

Fixed. Model testers of the core and of limits found these.

**How it showed.** Beside five small transactions a second, an amendment of 90,000 items got 429 at every attempt. Sixteen concurrent `DELETE` statements on a dossier of 500,000 items ended a mediator with 1 GiB of heap.

**Cause.** Transactions did not test `DocumentLeases`. They reserved their rows only after all were computed, which one that exceeds 16 MiB never reaches.

**Fix.** A transaction waits while an amendment at any mediator has the lease of one of its documents, and sends no commit during one. Each header and changed row is reserved when it is read.

**Cost.** Such a transaction waits for up to 20 s, as an amendment does.

**Tests.** `TransactionOutcomeTest.transactionWaitsForTheRetryOfALargeAmendment` and `rowsAreReservedWhileTheyAreComputed`.
