# An array parameter's numbers had the wrong type

`sql/array-parameter-element-type`.

**Found by** a model tester of the sql area, who tested the fix of [`real` parameters](real-parameter-matches-other-rows.md).

**How it showed.** With an undeclared `{0.1234,2.5,3}`, `rebate::real = ANY ($1)` matched 33 rows, and 66 in PostgreSQL 15. On an `INTEGER` field, `weight = ANY ($1)` was refused for the `int8[]` `{1,5000000000}` and for a `numeric[]` with a fraction, which PostgreSQL accepts.

**Cause.** Undeclared elements were read in the comparison's type, `DOUBLE`, instead of the operand's type, `REAL`. The protocol dropped the declared or inferred type of an array of exact numbers, so its elements took the other operand's type.

**Fix.** Undeclared elements are read as `REAL` and then widened. Every numeric array keeps its declared type, or that of its first use. Numbers still adapt to an operand that is not numeric, such as a text code, although PostgreSQL refuses that.

**Test.** `PostgresJdbcTest.readsAnUndeclaredArrayInTheTypeOfARealOperand` and `comparesAnArrayOfExactNumbersInItsDeclaredType`. Both were seen to fail without the fix. Afterwards, none of 3,200 executions that PostgreSQL accepts gave other rows.

**Cost.** The protocol analyzes a statement with an undeclared numeric array twice, as it does for single numbers. Not measured.
