# Mirrors stayed wrong after writes that no log has

**Found by** a model tester of MySQL, and a model that listed the known issues.

**How it showed.** A MongoDB member was written to while it ran without `--replSet`, and its mirror stayed wrong until a `collMod`. MySQL's mirror was wrong for over 10 s after `sql_log_bin = 0`, an unlogged `EXCHANGE PARTITION`, or a cascade that MariaDB skipped because a trigger had toggled `foreign_key_checks`.

**Cause.** No event describes such a change, so no reader of the log can be exact. MongoDB had no comparison, and MySQL's passes were 10 s apart.

**Fix.** MongoDB sources get the [verification](../mysql-capture.md) too, and passes are 2 s apart. That bounds the error by one pass, and proves no freshness. A member's `startup_log` would be quicker, but needs the privilege to read `local`, on every member.

**Cost.** The verification still works for 5% of the time, now also in MongoDB.

**Test.** `StandaloneWriteTest`. It failed without the fix.
