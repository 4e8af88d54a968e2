# `config check` failed without the privilege listIndexes

`clients/mongodb-check-needs-list-indexes`

**Found by** a model tester of the clients and connectors area.

**How it showed.** The user of a read-only MongoDB source had only `find` and `listCollections`. Queries worked, but `config check` exited with 1 and "code 13".

**Cause.** `SourceCheck` lists the indexes to recommend missing ones, and treated the refusal as a failure of the source.

**Fix.** For a read-only source it warns that the indexes were not checked. A managed source still needs the privilege.

**Test.** `StandaloneReadTest.checkWarnsWithoutThePrivilegeListIndexes`, which failed without the fix.

**Cost.** None.
