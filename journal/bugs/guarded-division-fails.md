# A guarded division failed with "division by zero"

**Id:** `sql/guarded-division-fails`

**Found by** a model developer who read the planner and compared it with PostgreSQL.

**How it showed.** `WHERE weight = 0 OR 10 / weight > 1` and `WHERE declared_value <> 0 AND 10 / declared_value > 1` failed, depending on `use_views` and the page size. So did a join `ON q > 1` with `(SELECT dossier_id, 10 / quantity AS q FROM line_items WHERE quantity > 0)`. PostgreSQL answers all three.

**Cause.** A search orders the operands of `AND` and `OR` by cost. `JoinNormalizer` moved the disjuncts that read an item before the others, and `FromClause` put a join's condition before its table's own filter.

**Fix.** `ResidualGuards` repeats, in a residual that can fail, the earlier operands that read only its own inputs. A disjunction that can fail is not split, and a table's filter comes first. A guard on another column, on a constant, or beyond 1,000 pairs of operands still has no guaranteed order.

**Test.** `PostgresConformanceTest.combinationsGiveTheSameRows`, with the statements of `CombinationGenerator.combineGuardedDivisions`. It was seen to fail without the fix. Its three statements with a guarded `count(*)` are the exception: that failure showed only in fuzzing on 400 documents, and its fix is unconfirmed.

**Cost.** The mediator evaluates the guards a second time, and fetches the items of a guarded `count(*)` instead of only their count. Not measured.
