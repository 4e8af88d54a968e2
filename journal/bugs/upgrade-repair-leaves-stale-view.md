# A forced adoption of equal rows leaves a materialized view stale

`operator/upgrade-repair-leaves-stale-view`

**Found by** a model tester of the operator area.

**How it showed.** The released build lost the delete of a MongoDB item whose key is the double 1.1, which was the shard's only amendment. After the upgrade, the operator released the database and forced its adoption, as the changelog says. The source then lacked the item, but a `ready` view still matched it.

**Cause.** The upgrade had rebuilt the view from the database. The released rows had the recorded checksum, so the node replayed the log without a new adoption generation, and nothing rebuilt the view.

**Fix.** `force-adoption` on a database without side records adds a generation for an equal checksum too. The replay stays the ordinary one, because that of a forced adoption would skip the imports.

**Test.** `RemappedDatabaseTest.forcedAdoptionOfEqualRowsOutdatesTheMaterializedViews`, seen to fail without the fix. It checks the views' content keys; the tester's script checks a view's answer.

**Cost.** Such a force rebuilds the source's views.
