# A document with long items could not be searched within the timeout

`access/large-items-read-times-out`. Found by a model tester of access control.

**How it showed.** `SELECT k FROM items WHERE length(body) < 5` over 2,000 items of 100,000 characters got 504 after 30 s from a managed PostgreSQL source. Four such queries timed out on MongoDB too.

**Cause.** Each continuation returns 512 KiB, but transferred a whole batch, which was sized in rows.

**Fix.** For PostgreSQL, that of `postgresql-fetch-exhausts-heap`. For MongoDB, `ScanBatches` sizes a cursor's batches to about 1 MiB from the text lengths of the previous scan.

**Test.** `LongTextFetchTest.boundsAContinuation` and `LongTextBatchTest.repeatedFetchReadsFewRowsBeyondItsResult`, which failed without the fix. In one run of the script, PostgreSQL took 5.2 s and the embedded store 3.7 s. MongoDB was not timed.

**Cost and limits.** A MongoDB scan that follows one of much longer texts uses small batches.
