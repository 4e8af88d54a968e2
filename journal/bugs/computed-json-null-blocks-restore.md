# JSON's null in a computed column blocked amendments and the restore

Fixed. An independent tester found it.

**How it showed.** A `jsonb` column under `computed_fields` held JSON's null. Each amendment of that row got 400, and a backup that had succeeded could not be restored. An unmapped `json` column with `\u0000` refused all writes too.

**Cause.** docfed's own trigger passed the whole row through `to_json` and `json_populate_record`, which turns JSON's null into NULL.

**Fix.** Each table has a function that names its computed columns, and keeps their values as text. Dynamic SQL in one shared function would be planned for every row of an import.

**Test.** `ComputedColumnTest.storesAComputedJsonValueUnchanged`, which failed before.
