# Query errors did not have PostgreSQL's SQLSTATEs

**Id:** `sql/generic-sqlstates`

**Found by** a model tester of the sql area.

**How it showed.** Over the PostgreSQL protocol, an unknown table or column, an ungrouped column and a missing operator were all 42601, a syntax error. Division by zero, an overflow and a subquery with several rows were 22000. So `except UndefinedTable` never matched.

**Cause.** `PostgresException` mapped the one error code `INVALID_QUERY` to two states.

**Fix.** The analyzer and the interpreter name a `SqlState` where they raise an error, and the protocol reports it. The HTTP API's codes are unchanged. A type mismatch in a catalog query is still 42601. Three existing assertions expected the generic codes, and now expect PostgreSQL's.

**Test.** `PostgresConformanceTest.bothRefuseInvalidStatements` compares the state with PostgreSQL's for each statement. It was seen to fail without the fix.

**Cost.** A program that caught 42601 or 22000 for these errors sees the specific codes.
