# `JOIN ... USING` over an expression gave another scale

**Id:** `clients/using-expression-scale`

**Found by** a model tester of the clients area.

**How it showed.** A column `CASE WHEN sealed THEN declared_value ELSE declared_value END`, joined `USING` the list `VALUES (0.5), (1.5)`, showed `0.50` where PostgreSQL shows `0.5`. `coalesce`, `greatest`, a unary plus and a `VALUES` list of casts differed likewise.

**Cause.** The merged column is the side whose type has no precision and scale. PostgreSQL keeps those if all results of `CASE`, `coalesce`, `greatest`, `least` or `VALUES` have the same, and drops them after a unary plus. docfed did the opposite.

**Fix.** `TypeRules.constrainType` follows PostgreSQL's rule, and a unary plus drops the precision and scale.

**Test.** `PostgresConformanceTest.combinationsGiveTheSameRows`, with the statements of `CombinationGenerator.combineJoins`. It was seen to fail without the fix.

**Cost.** None.
