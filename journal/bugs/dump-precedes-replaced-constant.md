# A dump from before a column replaced a `constant` is served with the column's earlier values

`operator/dump-precedes-replaced-constant`

**Found by** a model tester of the operator's tools.

**How it showed.** A field is `constant: EUR`. Take a `pg_dump`. The owner fills the column, and the mapping is changed to it, which is accepted. Restore the dump. The node is ready. `currency = 'EUR'` counts 0 at the source and 10 in the view. 2 of 2 runs; the control passes.

**Cause.** `MappingChange` compares only the current database, and no commit records the field's values. `TableChecksums` verifies the dump with the earlier columns, and then starts a new sum.

**Fix.** `AdoptionCommits` records the field's values before the edit takes effect, as it does for an appended field.

**Test.** `ManagedBackupTest.databaseMustHoldTheValuesOfAReplacedConstant`.

**Cost.** A scan of the field. Until the edit takes effect, the source refuses to change it, and to create, move or drop documents.
