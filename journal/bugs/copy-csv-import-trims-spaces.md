# Importing the output of `COPY` removed the spaces around texts

**Id:** `clients/copy-csv-import-trims-spaces`

**Found by** a model tester of the clients and connectors.

**How it showed.** `COPY ... (FORMAT csv, HEADER)` exported `' Ada '` and `' '`. `docfed import --dialect raw-csv` stored `'Ada'` and NULL, and exited with 0.

**Cause.** Every dialect trimmed unquoted values. `docfed sql` quotes all text, but `COPY` does not quote a text for its spaces.

**Fix.** The dialects `csv` and `raw-csv` trim nothing. Without `--dialect`, unquoted values are still trimmed, because a typed file pads its cells and looks the same.

**Test.** `InputFileTest.keepsSpacesAroundUnquotedTextOfAnExport`, seen to fail without the fix.

**Cost.** A padded file that is imported with one of those dialects keeps the padding of its texts.
