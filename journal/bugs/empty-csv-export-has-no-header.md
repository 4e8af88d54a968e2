# A CSV export of no rows had no header row

**Id:** `files/empty-csv-export-has-no-header`

**Found by** a model tester of the files area.

**How it showed.** The file held only a byte order mark, so importing it beside the other collections' exports failed.

**Cause.** `CsvPrinter` took the column names from the first row.

**Fix.** `docfed sql` requests `describe_columns`, and prints those names if no row arrives.

**Test.** `ShellTest.csvOfNoRowsHasItsHeader`. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
