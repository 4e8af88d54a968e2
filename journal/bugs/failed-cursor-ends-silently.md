# A cursor whose FETCH had failed reported a normal end

`sql/failed-cursor-ends-silently`

**Found by** a model tester of SQL.

**How it showed.** `FETCH ALL` failed with `HV00N` because a source was stopped. After `ROLLBACK TO` a savepoint, the retry succeeded with no rows and no warning, so the client had 10 of 43,287 rows. Any error did it, also in `Execute` of a suspended portal.

**Cause.** Closing a portal after a failure marked it as exhausted, and it stayed in the session.

**Fix.** A portal whose run ends with an exception is failed, and each later run raises 55000, as in PostgreSQL. That includes catalog queries.

**Test.** `PostgresSessionTest.aCursorThatHasFailedCannotBeRunAgain`.

**Cost.** None.
