# `--reapply` could not write an amendment with a generated column or a trigger's item

**Found by** a model tester of live PostgreSQL sources.

**How it showed.** `the database generates its column`, or a duplicate key of the item that the header's trigger had just inserted. Only `--discard` was left. With a key from a sequence, the item was doubled.

**Cause.** The logged change includes what the database derived, and does not mark it.

**Fix.** `LostChange` never writes generated columns, and leaves computed fields to the triggers at first. It writes all rows together, because deferred constraints are checked after each write. If the database refuses that, it writes one row at a time and reads again after each. It then corrects what differs from the log, and deletes a trigger's item under another key than the logged one.

**Test.** `LiveRestoreTest`, with both kinds of key in PostgreSQL and MariaDB, and a generated column in MariaDB.

Without the fixes, `LiveRestoreTest` fails at a torn answer before it reaches these assertions. The tester's script showed this bug by itself.
