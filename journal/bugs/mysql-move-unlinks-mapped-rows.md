# A move cleared an unmapped reference in another document's row

## Symptom

In MariaDB, an unmapped column of a mapped table referred to the header with `ON DELETE SET NULL`. Moving that header to another source committed and cleared the column, and a preview listed nothing.

## Cause

The search for referring rows skipped all mapped tables, because cascades to mapped values are handled elsewhere. This one changes no mapped value, and the session's counters omit it.

## Fix

A mapped table's foreign key counts if it clears an unmapped column of a row that the change does not delete. `AmendmentTest.listsTheUnmappedReferencesOfMappedRowsThatADeleteWouldClear` failed before the fix.
