# Reads without snapshots needed a new privilege

`mongo-http/standalone-mongodb-needs-list-indexes`

**Found by** a model tester of the fixes to reads.

**How it showed.** A standalone server's user had `find` and `listCollections`. Every query got 502 with code 13. The previous release answered them, although its `config check` failed.

**Cause.** A regression from [using only stable indexes](standalone-mongodb-misses-document.md), which sends `listIndexes` in each subquery.

**Fix.** Without that privilege, `StableIndexes` chooses among the indexes in the server's plans for the identity and for `_id`.

**Test.** `StandaloneReadTest.lookupUsesAnIndexWithoutThePrivilegeListIndexes`, which failed without the fix.

**Cost.** For such a user, up to three more commands for each subquery and collection, and no index of another field. `config check` still needs the privilege.
