# `--date-format` stored the year 26, or put every date in January

**Id:** `files/date-format-misreads-fields`

**Found by** a model tester of the files area.

**How it showed.** `d/M/y` read `05/03/26` as the year 26. `DD/mm/yyyy` read `05/03/2026` as 5 January, because `DD` is the day of the year and the minutes were discarded. `dd/MM/yy` read `99` as 2099.

**Cause.** Any `DateTimeFormatter` pattern was accepted, and whatever date it resolved to was kept.

**Fix.** `CsvDates.fromPattern` formats and parses a probe, and refuses a pattern whose fields are not all used: no whole date, an incomplete time such as `mm` or `hh` without `a`, or a repeated field as in `HH:MM`. A year below 1000 needs four digits in the cell. `yy` means 1970 to 2069, as in `to_date`.

**Test.** `InputFileTest.refusesDateThatTheFormatWouldMisread` and `readsEveryFieldOfTheDateFormat`. It was seen to fail without the fix.

**Cost.** `yy` now reads 70 to 99 as 1970 to 1999. The changelog says so.
