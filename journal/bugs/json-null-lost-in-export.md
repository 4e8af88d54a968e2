# An export and its import changed JSON values

**Symptom.** JSON's `null` in a nullable JSON field came back as SQL's NULL. In CSV, the JSON string `"123"` came back as the number 123, and other strings failed the import. Backups were not affected, because they hold stored values.

**Cause.** An answer wrote both nulls alike. The CSV printer learned the columns' types only after the last row, so it wrote a JSON string like a `VARCHAR`.

**Fix.** A row or an item names its JSON nulls in `_json_nulls`, which the document parser reads. `columns` now precedes `rows`, and the CSV printer writes JSON columns as JSON text. So do the workbook and the console's CSV download, which wrote an object as `[object Object]`.

**Rejected.** Omitting the key for SQL's NULL would turn every `null` in users' own files into JSON's. A wrapper such as `{"$json": null}` would change the value that every client sees, and needs an escape.

**Test.** `FieldTypeBackupTest`.
