# The table of a withdrawn collection stays managed

`operator/withdrawn-collection-stays-managed`

**Found by** a model tester of the operator's tools.

**How it showed.** Restart a PostgreSQL source with an appended collection, and go back to the earlier file before a mediator restarts. The owner's writes to that table are still refused. If the owner drops the table or its triggers, the source stays `recovering`. Seen in two clusters; the control passes. On MongoDB (one run, no script) the validator stays too, and after the owner has removed it and added a row, appending the collection again makes the node exit with "has 6 documents instead of 5".

**Cause.** `state.guarded_tables` never loses a name (`WriteGuard.checkGuards`), and MongoDB keeps `row_count_N` (`ManagedSetup.isNew`).

**Fix.** In part: the source no longer checks that table's guard, so the owner can drop the table or its triggers. The node does not drop them itself, because a store opens before the log has confirmed its file, and an outdated file would release a table that is still managed. Appending the collection again after its rows have changed is still refused.

**Test.** The script of this name in `docfed-system-tests/src/test/known-issues`, which is expected to fail.

**Cost.** None.
