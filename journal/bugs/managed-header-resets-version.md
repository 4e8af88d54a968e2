# Making a read-only header managed reset `_version` to 1

`operator/managed-header-resets-version`, `postgres/version-decreases-when-managed`

**Found by** a model tester of the operator's tools, and a model tester of the PostgreSQL sources.

**How it showed.** A document at version 3 had version 1 after `read_only` was removed, and an amendment with the stale `expected_version: 1` overwrote two later ones. A mediator with the old file kept amending without changing the version.

**Cause.** A read-only header's version is in the commit log, and a managed one's in the database, where adopted rows have version 1. The log did not record `read_only`.

**Fix.** `read_only` is part of the recorded definition, and the change is fenced. Before a managed header source becomes ready, `AdoptedVersions` copies the log's versions into headers that still have the adopted one, once for each database. That also repairs a cluster that has already made the edit. Patching versions in the mediator was rejected: views and before-images would need the same patch, and every adopted header would cost a call to the log. See [the record of definitions](../cluster-definition.md).

**Test.** `DatabaseEditTest.keepsVersionsWhenAPostgresHeaderBecomesManaged`, and the same for MongoDB.

**Cost.** Until the mediators have restarted, the source refuses writes and reads of `_version`. It then scans its ids once, as it does after the upgrade, and snapshots below the largest copied version expire there.
