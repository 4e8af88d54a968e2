# A mirror kept the effects of DDL that was undone

## Symptom

An owner created a partition, filled it and dropped it, in one transaction or while capture lagged. The mirror kept the rows. An enum label that was renamed and renamed back left the intermediate label in the mirror. A bulk load that dropped the key, inserted new versions, deleted the old ones and added the key again lost those rows: the deletes hit the same keys.

## Cause

The fingerprint compared two states of the catalog, and none of these changes left a trace in it.

## Fix

The stream names each partition before its first row. One that the fingerprint does not cover now forces a resynchronization. Enum labels are hashed by their `xmin`, as columns and publications were, and keys by the OID of their constraint or index.

`LiveRecoveryTest.resynchronizesAfterCatalogChangesThatWereUndone` failed before the fix.
