# The restore of a dump under a running source tore an amendment

## Symptom

An owner restored a complete dump, with the ledger, while the source streamed. An amendment from after the dump stayed in its other sources and was missing in this one, which reported no divergence.

## Cause

A dump replaces one table after another. A mapped table before the ledger caused a resynchronization, whose comparison still found the newer ledger. The ledger's own replacement began no session, and the periodic compaction took every missing entry for an attempt that was still prepared.

With the ledger first, a lost delete was settled against a table that had not been restored yet, because an absent row counted as a match.

## Fix

The compaction lists the prepared transactions, and reads the ledger again. An attempt that is in neither ends the session. An absent row is a conflict, like a field that already has its new value, and the comparison is repeated every 2 s.

Ending the session at the ledger's `DROP TABLE` was rejected: the new session would create the table again, in a race with the dump. An amendment that commits between the restores of the ledger and of its table is overwritten like any other write, so the manual says to stop the nodes.

`CaptureSimulation` now replaces a ledger under a running stream, and `LiveDivergenceTest` has a lost delete of an absent row. Both failed before the fix.
