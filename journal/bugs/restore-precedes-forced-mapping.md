# A backup from before a forced mapping restores the wrong values

`operator/restore-precedes-forced-mapping`

**Found by** a model tester of the operator's tools.

**How it showed.** A managed PostgreSQL source has a wrong `unit` (1 instead of 0.01). Take a backup. Correct the mapping as docs/sources.md says (stop, create `force-adoption`, `cluster up`). Later, restore the node from the earlier backup. `restore` exits with 0 and the node becomes ready. It answers 1250.00 instead of 12.50, while the materialized view answers 12.50. The owner's column holds 125000 cents instead of 1250. 2 of 2 runs; the control passes.

**Cause.** `DefinitionCheck.forceMapping` replaces only the definition. The store's saved checksum still equals the log's, so `Adoption.compareRows` never calls `replaceEntry`, and no `adopt-SHARD-forced-N` commit is recorded. By the code, a replay of earlier amendments or logged imports into an empty database or older dump has the same effect (not run).

**Fix.** A forced mapping commits a fence, and stores its number under the definition's next generation. Each shard then records a checksum of all values, as after forced rows.

**Test.** `ManagedBackupTest.backupFromBeforeAForcedMappingDoesNotRestoreItsNode`, which failed before the fix.

**Cost.** A scan of each shard. Earlier backups, and a replay of earlier amendments that gives other values, leave the node `recovering`.
