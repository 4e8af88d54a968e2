# Two stray quotes in a TSV file dropped the rows between them

**Id:** `files/tsv-quote-swallows-rows`

**Found by** a model tester of the files area.

**How it showed.** In a tab-delimited file without quoting, one cell began with a quote, and a cell 80 rows later ended with one. The import stored 20 of 100 documents, with the other rows inside one value, and exited with 0.

**Cause.** RFC 4180 quoting applied to every delimiter. That is right for a spreadsheet's TSV, so the file has two readings, and one was chosen silently.

**Fix.** In a file delimited by tabs or bars, a row that spans lines is refused if two of its lines have the shape of a row. `--dialect unquoted` reads quotes as text, and `raw-csv` accepts the value. Commas and semicolons are exempt: quoting is their standard, and a postal address of several lines would look like rows.

**Test.** `InputFileTest.quotesAroundWholeRowsNeedADialect`. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
