# An amendment lost its part in a live source

## Symptom

After a failover to an asynchronous standby, a restore or a manual `ROLLBACK PREPARED`, an acknowledged amendment kept its managed parts and lost its live one. Queries returned the torn document as complete.

## Cause

A resynchronization made the mirror equal to the database, and nothing recorded which amendments the database held.

## Fix

A ledger in the database, which capture compares with the log. See [divergence](../live-divergence.md).

The known issue's script failed before the fix. `LiveDivergenceTest` replaces it.
