# A view stored two items with one key

`views/view-copies-duplicate-keys`. Found by a model tester of the views area.

**How it showed.** Two adopted partitions of a collection both held item 1 of order 5. The sources failed the query, but the view returned both items. `delete` then removed one copy, and sometimes another in the view than in the sources. Sums counted both without an error.

**Cause.** The view merged partitions without comparing keys, `ViewSelector.mayShareKeys` considered only read-only sources, and amendments kept the last copy that they read.

**Fix.** Such a document is a gap in the view, so the sources report it. `mayShareKeys` includes adopted databases. Their sums still run in the sources, and `PushedAggregate` compares the keys of documents that have items in several partitions. Not pushing them at all was tried first, and failed `OwnerRowsTest.pushesSumsToManagedPartitions`. An `upsert` of the key fails with `SOURCE_ERROR`, and a `delete` removes every managed copy, which repairs the document.

**Test.** `OrphanRowsWriteTest.duplicateKeyFailsEveryPlanUntilItIsDeleted`.

**Cost.** If external databases partition a collection by a field other than its key, its counts and sums also fetch the keys of documents that several partitions have items of.
