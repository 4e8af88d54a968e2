# A later page read a stale mirror unchecked

## Symptom

The first page of a `UNION ALL` needed only a fresh source. Later pages returned rows of a source that had been stale before the query began, as a complete answer. A document's history did not state its freshness at all.

## Cause

A cursor named its snapshot, and a request for a known snapshot is not checked for lag.

## Fix

The cursor carries the sources that were stale at its first page. A history has `fresh_as_of` and `stale_sources`.

`LiveRecoveryTest.staleSourceFailsOnlyItsQueriesEvenIfAViewCouldAnswer` failed before the fix.
