# An import misreads time zone names

`clients/date-format-zone-name-misread`. **Open:** no fix has been completed.

**Found by** a model tester of the clients and connectors.

**How it showed.** With `--date-format 'M/d/yyyy H:mm z'`, the import exited with 0, and stored `12:00 BST` and `12:00 IST` as 12:00 UTC, and `1:30 EST` as `1:30 EDT`. With `VV`, a nonexistent local time was shifted, and a repeated one took the earlier instant.

**Cause,** from reading the code. Java parses `z` to some region that uses the abbreviation, and `CsvDates.rewriteDate` applies that region's rules.

**Proposed fix.** Refuse a name without a fixed offset, and a local time without exactly one offset.

**Test.** The script of this name in `docfed-system-tests/src/test/known-issues`, which is expected to fail.
