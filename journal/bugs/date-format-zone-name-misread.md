# An import misreads time zone names

`clients/date-format-zone-name-misread`.

**Found by** a model tester of the clients and connectors.

**How it showed.** With `--date-format 'M/d/yyyy H:mm z'`, the import exited with 0, and stored `12:00 BST` and `12:00 IST` as 12:00 UTC, and `1:30 EST` as `1:30 EDT`. With `VV`, a nonexistent local time was shifted, and a repeated one took the earlier instant.

**Cause.** Java parses `z` to some region that uses the abbreviation, and `CsvDates.rewriteDate` applies that region's rules.

**Fix.** An offset in the cell decides. Without one, the cell must hold the id of a region or of UTC, in which its local time has exactly one offset. Anything else is refused with its line. A table of abbreviations was rejected, because `IST`, `BST` and `CST` each have several meanings.

**Test.** `InputFileTest.refusesLocalTimeWithoutExactlyOneOffset` and `readsEveryFieldOfTheDateFormat`. Both were seen to fail without the fix.

**Cost.** A file with only `EST` or `CET` needs offsets, also where Java's guess was right.
