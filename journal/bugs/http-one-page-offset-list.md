# An offset list without a declaration was taken for one page

Fixed.

**How it showed.** A service has records 1 to 4, and pages of three. While the second page is read, record 4 is first and record 1 is absent, so that page has nothing new. Both changes are then undone. The complete answer lacked record 4, which always existed.

**Cause.** An equal second read of the first page counted as proof that nothing had moved.

**Fix.** `page_size` or `total` must show that the first response is the last. Otherwise the read is refused.

**Test.** `PagingTest.refusesAnOffsetListWhoseFirstPageMayBeFull`.
