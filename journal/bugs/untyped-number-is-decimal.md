# `round('2.5')` was 3

**Id:** `sql/untyped-number-is-decimal`

**Found by** a model developer who compared the planner with PostgreSQL.

**How it showed.** `round('2.5')` was 3 and `abs('-1.10')` was 1.10, where PostgreSQL gives 2 and 1.1. `floor`, `ceil`, `stddev`, `variance` and a unary plus also returned `DECIMAL`.

**Cause.** An untyped argument became `DECIMAL`, but PostgreSQL prefers `DOUBLE PRECISION` among numeric overloads.

**Fix.** These functions read it as `DOUBLE PRECISION`. It stays `DECIMAL` with a scale argument, and where PostgreSQL refuses the call as ambiguous, as for `trunc`, `sum` and a unary minus.

**Test.** `PostgresConformanceTest.combinationsGiveTheSameRows`, with the statements of `CombinationGenerator.combineFloats`. It was seen to fail without the fix.

**Cost.** A string parameter of these functions needs `::numeric` to stay exact, as in PostgreSQL.
