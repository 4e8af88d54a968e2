# `to_timestamp` took the minutes as the month

**Id:** `sql/time-template-repeated-field`

**Found by** a model tester of the sql area.

**How it showed.** `to_timestamp('2026-01-02 10:05:06', 'yyyy-MM-dd HH:mm:ss')` gave 2 May, where PostgreSQL fails. `SS.MS.US` dropped the milliseconds, and `YY` read `126` as the year 126.

**Cause.** `TimeTemplateParser` overwrote each field, and `MS` and `US` shared one.

**Fix.** A second, different value for a field is an error. Milliseconds and microseconds are added, and a year of three digits follows PostgreSQL's rule.

**Test.** `PostgresConformanceTest.bothRefuseInvalidStatements`, and `PostgresConformanceTest.combinationsGiveTheSameRows`, with the statements of `CombinationGenerator.combineTextFunctions`. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
