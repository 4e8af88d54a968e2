# A parameter that was both a number and text had another type than in PostgreSQL

`sql/parameter-as-number-and-text`

**Found by** a model tester of the fixes to SQL.

**How it showed.** In `SELECT $1::int ... WHERE code = $1::text`, PostgreSQL reads `01` as the integer 1 and compares with `'1'`. docfed compared with `'01'`, and so selected other rows. With the casts exchanged, it dropped the zero.

**Cause.** `AnalysisContext.getParameterTypes` applied PostgreSQL's order of clauses only among the uses that are not text.

**Fix.** The first use in that order decides, whatever its type.

**Test.** `ParameterTypeTest.reusedParameterHasOneValue`, whose last two cases were seen to fail without the fix.

**Cost.** `SELECT $1::int ... WHERE code = $1` is refused over the PostgreSQL protocol, as in PostgreSQL.
