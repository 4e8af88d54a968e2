# A filter on a formatted date hid text in another format

`postgres/date-filter-hides-invalid-row`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** A read-only column with `format: DD.MM.YYYY` held `2026-03-01`. An equality and a range for that year gave complete answers without the row.

**Cause.** The format was checked only in rows that matched.

**Fix.** `FormattedDateColumn` counts such text as undecidable, like an unknown code.

**Test.** `ValueCheckTest.reportsInvalidValueInAnInequality`.

**Cost.** The check reads every row that the subquery's ids and other filters leave.
