# Adopted MongoDB documents had several versions

`mongo-http/view-invents-version`, `operator/view-invents-mongodb-version`, `mongo-http/mongodb-restore-changes-version`. Found by model testers of the MongoDB and operator areas.

**How it showed.** An adopted MongoDB document that was never amended had `_version` 0 at its source, 1024 in a view, and the backup's snapshot after a restore. An amendment with the `expected_version` just read got 409 every time.

**Cause.** Every bulk load reads version 0 as unassigned, and substitutes the position of the load.

**Fix.** Managed MongoDB gives such documents version 1, as PostgreSQL does, also when it restores an earlier release's backup. Views over external sources are rebuilt once. Representing an unassigned version by NULL was not an option, because stored segments depend on 0.

**Test.** `AdoptedVersionTest`.

**Cost.** The version of those documents changes from 0 to 1 at the upgrade.
