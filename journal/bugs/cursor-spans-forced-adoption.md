# A snapshot from before a forced adoption shows the new rows

`operator/cursor-spans-forced-adoption`

**Found by** a model tester of the operator's tools.

**How it showed.** Read a first page. Release the database, change a row, force the adoption, and read the next page within the snapshot's lifetime. Both pages report snapshot 1, and document 1 comes twice, with two totals. 2 of 2 runs; the control passes.

**Cause.** The node keeps answering for snapshots before `Adoption.forcedSnapshot`, from rows that those never had.

**Fix.** `Adoption.tryComplete` expires the snapshots before the last forced adoption or mapping.

**Test.** The last assertion of `LaterAdoptionTest.forcedAdoptionKeepsTheFinalRowsAndExpiresEarlierSnapshots`. Before the fixes, that test failed at an earlier step, so only the script showed this bug.

**Cost.** Earlier cursors get 410.
