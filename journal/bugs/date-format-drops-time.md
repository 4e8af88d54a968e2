# `--date-format` dropped the time of day

**Id:** `files/date-format-drops-time`

**Found by** a model tester of the files area.

**How it showed.** With `--date-format 'dd/MM/yyyy HH:mm'`, the cell `01/03/2026 14:30` of a `TIMESTAMP` column was stored as midnight, with exit code 0. An offset in the pattern was dropped too.

**Cause.** `CsvValues` passed all the text that the pattern had consumed to `LocalDate.parse`, which discards time fields.

**Fix.** The new `CsvDates` keeps the date, time, zone and offset that the pattern resolves. A pattern with a time must match the whole cell. A `DATE` column then refuses a time other than midnight, as it does without a pattern.

**Test.** `InputFileTest.readsEveryFieldOfTheDateFormat`, and the first cases of `refusesDateThatTheFormatWouldMisread`. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
