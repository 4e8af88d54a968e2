# Errors disclosed the values of a hidden, invalid header

## Symptom

A document had an invalid header, and an analyst's row filter could not be evaluated on it. `WHERE price > x` failed or succeeded depending on that header, so 20 queries revealed its price.

## Cause

The check tried to prove the row irrelevant with the user's own conditions, before it knew that the user may see the row.

## Fix

The row filter is evaluated first. If its result is unknown, the query fails whatever its conditions, order and limit are.

`LiveCaptureTest.invalidHeaderOfUnknownVisibilityFailsQueriesWhateverItsValues` failed before the fix.
