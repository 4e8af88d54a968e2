# A logged statement that wrote mapped rows was taken for harmless

## Symptom

In a session with `binlog_format = STATEMENT`, MariaDB's `ANALYZE UPDATE ...` and `CREATE TABLE ... AS VALUES (f())`, and MySQL's `/*M!100000 GRANT */ UPDATE ...` changed rows without a resynchronization. The mirror kept the old values, and was reported as current. Conversely, a `CREATE TABLE` with the word `select` in a label or a comment resynchronized every source of the server.

## Cause

Statements were classified by their first word, and by a search of the raw text for `SELECT`. Both products were assumed to run the same comments.

## Fix

Only `ANALYZE TABLE` is harmless. A `/*M!` comment counts as code only in MariaDB's log. A query is searched for outside strings, quoted names and comments, by the `sql_mode` of the event, and includes `VALUES`. The raw text is searched if the quotes cannot be told apart.

`ChangeStreamTest.resynchronizesAfterAWritingStatementThatBeginsLikeAHarmlessOne` and `followsChangesAcrossFilesAndResumptions` failed before the fix.
