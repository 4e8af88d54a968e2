# Going back from a pending mapping loses amendments

`databases/withdrawn-mapping-loses-writes`

**Found by** a model tester of the managed databases.

**How it showed.** An edit maps a field to another column with equal values, and appends a field. Restart the source with it, commit an amendment of the first field through the outdated mediator, and go back to the earlier file. The source is ready, and answers with the old value under the new `_version`. Seen once on PostgreSQL and once on MongoDB. With a collection mapped to an equal one, going back was refused by the table's checksum or the row count.

**Cause.** A node applies commits with its own mapping as soon as it has compared it with the recorded one, which can be long before the edit is recorded. A later start compared only with the recorded mapping. PostgreSQL's table checksum would notice, but it cannot be verified once a field is withdrawn.

**Options.** Refusing amendments while the edit is pending does not suffice: a node also applies the commits that it missed, and those that another replica has accepted.

**Fix.** Before its follower starts, a node whose mapping differs from the recorded one stores its definition in the log's metadata, and a copy in its directory. The next start, and `cluster up`, compare the rows under that mapping and the new one. So going back works while no amendment has changed the remapped values, and is refused after one has. The entry is deleted once the node runs with the recorded mapping.

**First attempt.** The refused node had already opened its PostgreSQL store, which recorded the checksum of the stale column, and then refused the right mapping too. The store now opens after the comparison if the directory's copy has another mapping. With an emptied directory it still opens first: the node refuses the stale column, but the edited file then needs a restore of the database.

**Test.** `WithdrawnEditTest.keepsAmendmentsThatAPendingMappingHasWritten`, seen to fail without the fix.

**Cost.** One metadata entry and the file `pending-definition` while a mapping is pending. Changing a pending mapping, or going back, takes a scan. Speed was not measured.
