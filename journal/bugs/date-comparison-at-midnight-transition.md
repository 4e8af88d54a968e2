# `DATE` against `TIMESTAMPTZ` was wrong where clocks change at midnight

**Id:** `sql/date-comparison-at-midnight-transition`

**Found by** a model tester of the sql area.

**How it showed.** In `Atlantic/Azores`, `due_date = date '2026-03-29'::timestamptz` matched no row, and `<` included that whole day.

**Cause.** To keep the field bare for the sources, the instant was converted to local time. That is not equivalent where midnight is skipped or repeated.

**Fix.** The new function `TO_DATE_ORDER` maps an instant to midnight of the date that starts at it, or else to noon of the last date that starts before it. That compares with every date as PostgreSQL's conversion does, and the field stays bare. A `DATE` within a list after an instant is cast instead. `to_char` of a `DATE` still reads it as a `TIMESTAMP`, like `date_trunc`, because converting 0001-01-01 east of Greenwich would leave the range of years. The manual lists that difference.

**Test.** `PostgresConformanceTest.combinationsGiveTheSameRows`, with the statements of `CombinationGenerator.combineDatesWithInstants`. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
