# A trigger removed mapped items without a counted write

## Symptom

An amendment of a live PostgreSQL source committed with a preview of one change, although a trigger truncated the item table, or gave the header another surrogate key and so other items.

## Cause

Triggers' effects are found by the session's counters of written rows. Neither effect writes an item row.

## Fix

The compared number also includes the file numbers of the mapped tables, and a hash of an updated header's surrogate keys. A difference leads to the row-by-row comparison, which refuses the amendment. Reading `pg_locks` would show a `TRUNCATE` too, but locks all of the server's lock partitions for each amendment.

`LiveJoinTest.amendmentsWriteItemsByTheirHeadersKey` failed before the fix.
