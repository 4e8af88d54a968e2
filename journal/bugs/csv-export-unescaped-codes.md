# The format `csv` did not protect codes such as `0101.21`

**Id:** `files/csv-export-unescaped-codes`

**Found by** a model tester of the files area.

**How it showed.** The tariff codes `0101.21` and `8471.30` were exported without an apostrophe, and a spreadsheet read them as 101.21 and 8471.3.

**Cause.** `CsvDialect.needsEscape` matched only digits without a decimal mark.

**Fix.** It now matches all text that is a number with a point or a comma, an exponent, a percent or currency sign, or parentheses. Only an integer of up to 11 digits without leading zeros stays unmarked. The import removes the apostrophe by the same test.

**Test.** `ShellTest.csvMarksTextThatASpreadsheetWouldAlter`. It was seen to fail without the fix.

**Cost.** More cells have an apostrophe. `raw-csv` is unchanged.
