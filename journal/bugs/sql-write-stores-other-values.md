# A SQL write stored other values than its statement gave

An independent tester found both before any release. Each came from joining a statement's clauses to a query whose rules are looser than an assignment's.

- `INSERT ... SELECT` with more values than columns committed, and dropped the rest, because a derived table may have fewer aliases than columns. The query's columns are now counted.
- In a session with a time zone, `SET placed_at = now()` stored the local time, because that is what `CAST` gives, while a field's times are in UTC. A time now passes through its text, whose offset is applied.

`WriteStatementTest` has both cases. The tester's script showed them before the fix.
