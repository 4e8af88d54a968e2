# A `real` parameter matched other rows than in PostgreSQL

`clients/real-parameter-matches-other-rows`.

**Found by** a model tester of the clients area.

**How it showed.** With JDBC's `setFloat(1, 0.1f)` and a `DECIMAL(12,2)` of 0.10, `total = ?` matched and `total < ?` did not. PostgreSQL 15 does the opposite. `big::real = ?` missed rows, and a `float4[]` or `float8[]` with a fraction was refused for an integer field. `total = ANY (?::real[])` caused an internal error.

**Cause.** The protocol declared `float4` as `DOUBLE` and widened it through its shortest text, on purpose, but the manual lists no such difference. An array's elements took the type of the other operand. `REAL` elements were not widened for the comparison, and a source's filter accepts only doubles.

**Fix.** `float4` is `REAL`, a floating-point array keeps its declared type, and its elements are compared as `DOUBLE`, like single values. The first two changes alone gave every `float4[]` on an `INTEGER` or a short `DECIMAL` the internal error.

Of 763 executions with floating-point parameters, 270 differed from PostgreSQL 15 before, and 41 do now. 40 of those are refusals, of NaN as an exact number and of floats in catalog queries. In the last, both print the same `REAL`, as `1.234568e+09` and `1.2345679e+09`.

**Test.** `PostgresJdbcTest.comparesFloatingPointParametersInTheirOwnType`.

**Cost.** A program that looks up a decimal such as 0.1 with `setFloat` no longer finds it.
