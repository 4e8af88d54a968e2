# A forced adoption lowered versions, and kept those of changed documents

`operator/forced-adoption-keeps-versions`

**Found by** a model tester of the operator's tools.

**How it showed.** Release a database, change a header as its owner, and force the adoption. In PostgreSQL and MongoDB, imported documents fell to `_version` 1, or to the number of an earlier drop of their id. The changed document kept its version, so an amendment with an `expected_version` from before the release overwrote the owner's change.

**Cause.** A release deletes the stored versions, and the replay restores only those of amendments.

**Fix.** Before a store passes the commit that records a forced adoption or mapping, `AdoptedVersions.raiseVersions` sets every lower version to the number of that adoption's fence. Each replica does so at the same commit, a repetition after a crash is harmless, and the earlier snapshots have expired anyway. Restoring the imports' versions would not have protected the owner's changes.

**Test.** `LaterAdoptionTest.forcedAdoptionRaisesEveryVersion`, which failed before the fix.

**Cost.** One version write for each document of the shard, which updates none of the owner's PostgreSQL rows. With 200,000 documents on a busy machine, a node that was killed after 32,768 of them was ready 42 s after its restart. Clients must read their documents again. A source without the header's first field stores no versions, and has [its own fix](forced-adoption-of-other-source-keeps-versions.md).
