# An array parameter of dates or instants ignored the session's time zone

**Id:** `sql/array-parameter-time-zone`

**Found by** a model tester of the sql area.

**How it showed.** In `Europe/Berlin`, `due_date = ANY ($1)` with an array of `timestamptz` matched no row for local midnight, and 21 rows for 01:00.

**Cause.** `QueryRunner` dropped an array's declared element type, and `PredicateAnalyzer` discarded the cast that the comparison had put on the element.

**Fix.** Arrays of times keep their declared type. The slot lists the types that each element passes through, and binding applies those casts in the session's zone. A `DATE` operand is cast to compare with an array of instants.

**Test.** `ParameterTypeTest.arrayElementsUseTheSessionTimeZone`. It was seen to fail without the fix.

**Cost.** The mediator, not the source, compares a `DATE` field with an array of instants.
