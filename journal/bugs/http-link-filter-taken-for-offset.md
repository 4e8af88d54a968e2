# An id in a next link was taken for its offset

`sources/http-link-filter-taken-for-offset`

**Found by** a model tester of the fix for [shifted links](http-link-shift-between-reads.md), which caused it. No release had it.

**How it showed.** An unchanging service linked to `/items?order_id=100&offset=100`. docfed requested `order_id=99`, took that order's rows for a shift, and answered every query of order 100 with 502. A link that holds the next key failed likewise after a gap in the keys.

**Cause.** The first parameter whose value equalled the number of records read counted as the offset.

**Fix.** `LinkOffsets` ignores the parameters and path segments of the first request. It needs exactly one candidate, with the same name and base as in the earlier links. Otherwise each page is read twice.

**Test.** `PagingTest.followsALinkWithAnotherParameterThatEqualsTheOffset` and `followsAKeysetLinkAcrossAGap`, which both failed before the fix.

**Cost.** An ambiguous link has only the protection of an opaque one.
