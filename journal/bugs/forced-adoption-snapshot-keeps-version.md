# A snapshot within a forced adoption showed new values with the old version

`operator/forced-adoption-snapshot-keeps-version`

**Found by** a model developer, by reading the code.

**How it showed.** The owner changed `total` from 10 to 98 in a released source that stores no versions, and the operator forced its adoption. A query that named one of the snapshots within the adoption returned 98 with `_version` 1, which had also been the version of 10.

**Cause.** The adoption, its checksum and the version floor are separate log entries. Only the snapshots before the first of them expired.

**Fix.** The node refuses subqueries below the floor that followed its adoption. It derives that number from the log before it becomes ready. Raising the store's own oldest snapshot instead would have refused a replica's copy, which reads at the shard's last commit.

**Test.** `VersionFloorTest` requires 410 for every snapshot below the floor. It got the rows above without the fix.

**Cost.** One more read of the log's metadata when such a node starts.
