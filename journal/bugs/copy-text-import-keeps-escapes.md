# An import stored the escapes of COPY as text

`clients/copy-text-import-keeps-escapes`.

**Found by** a model tester of the clients area.

**How it showed.** `\copy (...) TO 'orders.tsv' WITH (HEADER)` against docfed, and then `docfed import orders.tsv`, exited with 0. NULL became the text `\N`, `C:\invoices` became `C:\\invoices`, and a line break became the two characters `\n`.

**Cause.** The import knew the ambiguous cells of CSV exports, but not those of the text format.

**Fix.** Without `--dialect`, `CsvValues.parseText` refuses `\N`, and in a file with tabs or bars any text or id whose backslashes could all be escapes. The message has the line and both remedies. Decoding them instead would corrupt `C:\temp` in an ordinary file.

**Test.** `InputFileTest.escapeOfCopyTextFormatNeedsADialect`, whose four cases failed without the fix.

**Cost.** An ordinary file with such a cell needs `--dialect plain`.
