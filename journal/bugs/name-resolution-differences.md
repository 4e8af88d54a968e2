# Four rare forms were read differently from PostgreSQL

**Id:** `sql/name-resolution-differences`

**Found by** a model tester of the sql area.

**How it showed.** `CASE ... ELSE weight END ... ORDER BY weight` sorted by the field instead of the output. An unqualified name in `ON` found a table before a comma instead of the enclosing query's. `(SELECT ... LIMIT 5) OFFSET 2` gave 3 rows instead of 5. `ORDER BY -1` sorted nothing.

**Cause.** Each had its own cause in the analyzer: the names of columns, one flat list of tables, a clause applied outside the parentheses, and a sign that was not folded.

**Fix.** The new `ColumnNames` follows PostgreSQL for `CASE`, casts and `trim`. In `ON` and `USING`, a table before a comma is searched last, so statements that relied on it still work unless the name means something else in PostgreSQL. `ORDER BY` or `OFFSET` after parentheses with a limit is refused. A signed number is a position. A first attempt refused by the plan's limit, and the generated statements showed that it also refused `(SELECT * FROM limited) ORDER BY 1`; the check is now syntactic.

**Test.** `PostgresConformanceTest.refusesWhatItWouldAnswerDifferently`, and the combinations of joins and orders. It was seen to fail without the fix.

**Cost.** Some columns without an alias have other names. The changelog lists them.
