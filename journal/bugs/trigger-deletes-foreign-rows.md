# A move's trigger deletes rows of a foreign table

Fixed.

**How it showed.** A delete trigger removes a document's files from a `postgres_fdw` table. The check of unmapped data named nothing, so a preview omitted them and a move deleted them.

**Cause.** The check compares row counters, which foreign tables lack.

**Fix.** A write lock of the dry run on a foreign table counts as an effect. That also refuses moves whose trigger would change no remote row.

**Test.** `TriggerReachTest.namesAForeignTableThatATriggerWrites`.
