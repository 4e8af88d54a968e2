# `config check --values` hid most of a live source's invalid values

**Found by** a model tester that followed the manual as a new user.

**How it showed.** The check printed the same 20 warnings for 21 invalid rows as for 21,000, and none for later tables. Each said that `config check --values` shows the data, and did not show it.

**Cause.** `TableScan` stopped at 20 rows, and `RowMapper` redacted every problem.

**Fix.** The check scans to the end. `InvalidValueReport` shows up to 20 unredacted values for each field, and the number of rows if there are more. Capture still redacts. The check does not fail, because a source with many invalid rows now answers the queries that cannot depend on them.

**Test.** `PrerequisitesTest.valueCheckShowsAndCountsTheInvalidValuesOfEachField` (MySQL), seen to fail without the fix.

**Open.** No command lists all invalid ids.
