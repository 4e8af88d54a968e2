# With `array_nulls = off`, NULL became the text `NULL`

`postgres/array-nulls-writes-text`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** On a database with that setting, an amendment of any field of a row with a NULL text column got 200, and stored the string `NULL`.

**Cause.** Rows are bound as array literals, and the check of the written rows parsed the same literal.

**Fix.** Every session, including those of `config check`, sets `array_nulls` and the other settings that change the meaning of a statement.

**Test.** `AppendedFieldTest.writesNullWithoutArrayNulls`.

**Cost.** None.
