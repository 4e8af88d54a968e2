# A first load lost the rows of a rewritten table

## Symptom

An owner added a column with a volatile default while docfed loaded or resynchronized the table. The mirror lacked every row that had not been read yet, permanently, and reported itself as current.

## Cause

`COPY (SELECT ...)` takes its snapshot before it locks the table. A range that had waited for the rewrite read the new file with the old snapshot, to which a rewritten table is empty. The scan took the short range for the last one. No mapped column had changed, so the fingerprint was the same.

## Fix

Each range first locks the table with a `SELECT ... LIMIT 0` in the same transaction. `LOCK TABLE` would need a grant on the whole table. Plain queries take their snapshot after their locks.

`LiveRecoveryTest.scanThatWaitsForATableRewriteReadsAllRows` failed before the fix.
