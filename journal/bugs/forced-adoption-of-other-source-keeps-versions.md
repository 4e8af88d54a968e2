# A forced adoption of a source without `_version` kept every version

`operator/forced-adoption-of-other-source-keeps-versions`.

**Found by** a model developer, as the remainder of [an earlier fix](forced-adoption-keeps-versions.md).

**How it showed.** One source holds the header's first field, and a PostgreSQL source holds `total`. Release the database, change `total` from 10 to 99 as its owner, and force the adoption. The document still had `_version` 1, so an amendment with `expected_version` 1 overwrote the owner's change.

**Cause.** The earlier fix raises the versions that the adopted shard stores. Only the sources of the header's first field store any.

**Options that were not built.**

- Let the header's shards raise their versions at the adoption's commit. That is one write for each of billions of documents, in shards that have nothing wrong and would apply no other commit meanwhile. Every view would need a rebuild too.
- Refuse an old `expected_version` once, and commit an empty amendment to raise it. A refusal would then write, and every document would get one false conflict.

**Fix.** The log's metadata holds a `VersionFloor`, and mediators report and compare the larger of it and the stored version. The adopted node raises it once before it becomes ready, so no other source, replica or view takes part, and backups hold it with the log. Three details matter:

- The floor is raised after the commit that records the adoption, and applies only from its own snapshot on. An earlier snapshot may show the old values, which must keep their old version.
- A fence follows, which restarts the amendments that were checked without the floor.
- An amendment's before row keeps the stored version. Only the precondition and the preview use the floor.

**Test.** `VersionFloorTest`, in which the stale amendment committed while the floor was not raised.

**Cost.** Two metadata writes and a fence for each forced adoption or mapping. All documents get a new version, also those that the shard has no rows of. From then on, mediators encode fetched headers again, which was not measured. Searches that filter, sort or aggregate by `_version` then read the sources, because a view would evaluate stored versions. A forced adoption under an earlier release raises the floor at the node's next start.
