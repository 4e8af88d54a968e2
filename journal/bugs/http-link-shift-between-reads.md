# A shift that was undone between two reads hid a record

`mongo-http/http-link-shift-between-reads`. **Fixed.**

**Found by** the model developer of http-link-paging-skips-rows.md, as what that fix left open.

**How it showed.** Record 3 of 15 was absent whenever the second page was read, and present whenever the first was. Both pages read the same twice, and record 11 was on neither.

**Cause.** No single response showed that the two pages are adjacent.

**Fix.** If a parameter of the next URL equals the number of records read, or one more, `PageReader` requests the page one record earlier. That page must start with the last record read. If it shows a skipped record, the scan starts again. If the service refuses or ignores the changed parameter, the scan reads each page twice as before.

**No fix is possible for an opaque offset or a page number.** A client can only request the two URLs. They always return 1 to 10, and 12 to 15. So does a service that never changes and has no record 11, for which that answer is right. Any number of reads sees the same responses from both, so a client is wrong for one or refuses every such service. A `total` tells them apart unless an insertion balances it, and is already checked. The script now uses an opaque link.

**Test.** `PagingTest.losesNoRowWhenAShiftIsUndoneBetweenReads`, which failed before, and `followsALinkThatOnlyResemblesAnOffset`.

**Cost.** Such pages are read once instead of twice. A service that refuses the changed URL gets one more request for each scan, with its retries.

## The fix

An opaque link's second page is refused unless the configuration has one of the [proofs](../read-proofs.md). `PagingTest.refusesSeveralPagesOfAnOpaqueLink` replaces the script, which showed the bug before the fix.
