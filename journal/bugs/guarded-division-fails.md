# A guarded division failed with "division by zero"

**Id:** `sql/guarded-division-fails`

**Found by** a model developer who read the planner and compared it with PostgreSQL.

**How it showed.** `WHERE weight = 0 OR 10 / weight > 1` and `WHERE declared_value <> 0 AND 10 / declared_value > 1` failed, depending on `use_views` and the page size. So did a join `ON q > 1` with `(SELECT dossier_id, 10 / quantity AS q FROM line_items WHERE quantity > 0)`. PostgreSQL answers all three.

**Cause.** A search orders the operands of `AND` and `OR` by cost. `JoinNormalizer` moved the disjuncts that read an item before the others, and `FromClause` put a join's condition before its table's own filter.

**Fix.** `ResidualGuards` repeats, in a residual that can fail, the earlier operands that read only its own inputs. A disjunction that can fail is not split, and a table's filter comes first. A guard on another column, on a constant, or beyond 1,000 pairs of operands still has no guaranteed order.

**Test.** `PostgresConformanceTest.combinationsGiveTheSameRows`, with the statements of `CombinationGenerator.combineGuardedDivisions`. It was seen to fail without the fix. Whether a guarded `count(*)` fails depends on the plan, so `ResidualGuardsTest` checks the residual itself. Its case with two variables was seen to fail with the first fix.

**Cost.** The mediator evaluates the guards a second time, and fetches the items of a guarded `count(*)` instead of only their count. Not measured.

**Failed attempt.** The first fix compared inputs by their variable. A model tester of the sql area showed that `X <> 0 AND 10 / X > 1` still failed in a join, where `X` is a repeated subquery such as `(SELECT count(*) FROM line_items p WHERE p.dossier_id = d.dossier_id AND quantity > 2)`, whose two occurrences had different variables. Inputs are now compared by collection and field. Of 168 such statements on 400 documents, 24 failed before and none after.
