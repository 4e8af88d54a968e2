# Timestamps were stored in the years 0 and 10000

**Id:** `files/timestamp-year-out-of-range`

**Found by** a model tester of the files area.

**How it showed.** An amendment or import with `9999-12-31T23:59:59-05:00` committed the year 10000. After that, `date_trunc` over the table failed for every user, and its export could not be imported.

**Cause.** `ValueParser` did not check the year after it had applied the offset.

**Fix.** It now refuses such a value, for amendments, JSON Lines, CSV and text columns of sources. A value that is already stored stays readable, and an amendment can replace it.

**Test.** `InputFileTest.refusesTimestampOutsideTheYearsInUtc`. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.

**An owner's sentinels.** `0001-01-01` in a zone east of UTC, or the last second of 9999 west of it, still reads as the year 0 or 10000, because refusing it would exclude many legacy tables. Its text was `0000-12-31` or `+10000-01-01`, and `extract(year ...)` gave 0. They now equal PostgreSQL's `0001-12-31 BC`, `10000-01-01` and -1. `SentinelTimeTest` failed before.
