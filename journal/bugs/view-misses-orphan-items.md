# A view lacked the items that a created document joined

`views/view-misses-orphan-items`, `operator/create-over-orphans-splits-view`. Found by model testers of the views and operator areas.

**How it showed.** An embedded source held an item of a document with a read-only header. The owner deleted the header, or its source was removed, and a client created that id again. The sources joined the old item and the view did not: `sum(price)` was 1007 and 7 at one snapshot.

**Cause.** `SliceWriter` built a created document from its commit alone, unless one of the view's own inputs was an external database.

**Fix.** It fetches the document from the sources whenever an input may hold rows without a header. The fingerprint of those views has changed once, so wrong slices are rebuilt.

**Test.** `ViewMaintenanceTest.createdDocumentJoinsTheItemsOfARemovedSourcesDocument`.

**Cost.** One rebuild of such views after the upgrade, and one fetch for each create.
