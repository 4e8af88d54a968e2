# A REPEATABLE READ transaction changed its snapshot after a failed first statement

`history/failed-statement-loses-snapshot`, `sql/repeatable-read-after-failed-statement`. Found by model testers of the history and SQL areas.

**How it showed.** The first query delivered rows and then failed. The client rolled back to a savepoint, an amendment committed, and the same transaction read the new value.

**Cause.** `QueryRunner` recorded the snapshot only after a batch of rows had succeeded.

**Fix.** It records the snapshot as soon as the engine has chosen it. `DECLARE` still takes none before its first `FETCH`, which shows no second state.

**Test.** `PostgresJdbcTest.repeatableReadKeepsTheSnapshotOfAFailedFirstStatement`.

**Cost.** None.
