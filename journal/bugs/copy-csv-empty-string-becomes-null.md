# Importing the output of `COPY` turned empty strings into NULL

**Id:** `clients/copy-csv-empty-string-becomes-null`

**Found by** a model tester of the clients and connectors.

**How it showed.** `COPY ... CSV HEADER` writes `""` for an empty string and nothing for NULL. `docfed import` stored NULL for both, and exited with 0.

**Cause.** Only a file with a fully quoted header row was taken for a possible export.

**Fix.** A file that quotes nothing needlessly is one too, so its `""` in a nullable text column needs `--dialect`.

**Test.** `InputFileTest.emptyStringOfCopyNeedsADialect`. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
