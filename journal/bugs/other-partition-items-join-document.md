# A document had another partition's items in some queries

`views/other-partition-items-join-document`. Found by a model tester of the views area.

**How it showed.** The adopted PostgreSQL partition `south` had an item of order 5 without a header, and order 5 was created in `north`. At one snapshot, `WHERE order_id = 5` and the view returned that item, and `WHERE region = 'N'` did not.

**Cause.** The mediator assumes that a partition holds items only of its own headers. Read-only PostgreSQL and MongoDB enforce that, but managed PostgreSQL did not.

**Fix.** Managed PostgreSQL partitions now hide items without a header too, which also repairs clusters that already have such a document. The create is refused. So is the adoption of such items, but not the start of a partition that has applied a commit, or a restore of such a cluster would never become ready. Hiding has a trap, which MongoDB already had: a large drop deletes the header before the items, so a read at an older snapshot missed the items that were still stored. `SnapshotRead` therefore reads changed documents with their hidden rows.

**Test.** `HiddenRowsTest` of both stores, and `OrphanRowsWriteTest`.

**Cost.** Each read of a managed PostgreSQL partition's items also probes the header's key. Not measured.
