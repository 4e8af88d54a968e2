# `2.000` was imported as 2

**Id:** `files/csv-thousands-point-misread`

**Found by** a model tester of the files area.

**How it showed.** A tab-delimited file from a locale with a decimal comma had `1.234,50` and `1.250` in one `DECIMAL(12,2)` column, and `2.000` in an `INTEGER` column. The last two were stored as 1.25 and 2, with exit code 0.

**Cause.** The locale was inferred from the delimiter alone, and an integer accepted a fraction of zeros.

**Fix.** The new `CsvNumbers` takes the point in such a number for a decimal mark only if the column holds three decimal digits, and no number in any file of the import, before or after it, is written for a decimal comma. Otherwise it refuses the cell. `--decimal-mark` states the convention, because such a file could otherwise not be imported.

**Test.** `InputFileTest.ambiguousNumberNeedsTheDecimalMark`. It was seen to fail without the fix.

**Cost.** A file that writes `12.500` for a column of two decimal digits now needs `--decimal-mark point`.
