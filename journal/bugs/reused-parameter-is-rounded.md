# A parameter was rounded at its second use

**Id:** `sql/reused-parameter-is-rounded`

**Found by** a model tester of the sql area.

**How it showed.** With asyncpg, `SELECT sum(duty * $1), sum(quantity * $1)` and 0.19 gave 0 for the second sum. `duty > $1 AND quantity > $1` with 2.5 compared the quantity with 3.

**Cause.** An untyped parameter has one slot for each type that it is used as, which suits the strings of the HTTP API. The PostgreSQL protocol described the first type, received a typed value, and cast it to each slot. `WHERE` was also analyzed before the select list, unlike in PostgreSQL.

**Fix.** `QueryRunner` analyzes the statement again with the inferred types as declared ones, so every use has the described type. `AnalysisContext` chooses that type in PostgreSQL's order of clauses. A parameter that is first used as text still converts to each position, which never rounds.

**Test.** `ParameterTypeTest.reusedParameterHasOneValue`. It was seen to fail without the fix.

**Cost.** Parse makes one more look-up in the plan cache. As in PostgreSQL, one inferred parameter can no longer be both a number and text.
