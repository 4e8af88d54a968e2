# Day and month were swapped against `--date-format`

**Id:** `files/date-format-ignored-swaps-day-month`

**Found by** a model tester of the files area.

**How it showed.** With `MM.dd.yyyy` or `M/d/yyyy`, the cell `3.2.2026` became 3 February. With `yyyy/dd/MM`, `2026/02/03` did too. The import exited with 0.

**Cause.** A year-first cell was returned before the pattern was tried, and a cell that the pattern did not match fell back to the built-in `d.M.uuuu`.

**Fix.** `CsvDates` tries the user's pattern first. A built-in numeric form applies only if it has the pattern's order of day and month, so that `d/M/yyyy` still reads `1.3.2026`. Forms with a month name always apply. Any other cell is refused with its line.

**Test.** `InputFileTest.refusesDateThatTheFormatWouldMisread`. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
