# The planner trusted a required field that a source did not hold

`views/absent-header-part-drops-rows`, `mongo-http/absent-header-part-wrong-answers`, `postgres/missing-row-is-not-null`, `postgres/required-null-not-reported`

**Found by** model testers of views, PostgreSQL, MongoDB and HTTP.

**How it showed.** A header was split by field, and the external source of a required field had no row for some documents. `SELECT` showed NULL, but `IS NULL` matched nothing, `IS NOT NULL` everything, `NULLS FIRST` was ignored, and pages ordered by the field ended early. Likewise, null tests and `count(field)` ignored a NULL that an owner had stored in a required field of a read-only source.

**Cause.** The planner folded null tests, and chose orders, by the declared nullability, which only the engine's own writes ensure.

**Fix.** The loader gives each field a `Presence`. A field outside the header's first part may read as NULL if its source, or the first part's, is external or read-only. A field of a read-only source is read for a null test, which reports an invalid NULL. Stored and transmitted rows still follow the declared nullability.

**Test.** `AbsentHeaderPartTest`, and `OwnerTransactionTest.nullTestReportsANullInARequiredField`.

**Cost.** Null tests and `count(field)` on such fields are evaluated in the mediator.
