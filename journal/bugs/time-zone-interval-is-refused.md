# `SET TIME ZONE INTERVAL` was a syntax error

Fixed.

**Found by** a model tester of clients. A client that sends `SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE` could not connect.

**Cause.** The command's parser knew only names and numbers.

**Fix.** An interval of hours, or of hours and minutes, sets that offset. `FETCH FIRST ... WITH TIES` and `GROUP BY DISTINCT`, which were syntax errors too, get `0A000`.

**Tests.** `PostgresJdbcTest.theSessionTimeZoneAppliesToTimestamptzAndNotToFields` and `StatementErrorsTest` failed without the fix.
