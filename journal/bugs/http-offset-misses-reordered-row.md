# Offset paging missed a row that an update had moved

**Found by** a model tester of HTTP sources.

**How it showed.** A service listed the last updated record first. Between two pages, one record of the first page was deleted and one of the last page was updated. The overlap matched, and a complete answer lacked the updated row.

**Cause.** An overlap proves adjacency only if records keep their relative order. The manual said so, but the proof was applied by default.

**Fix.** An overlap counts only with `stable_order` or `monotonic`, also in links. Otherwise a list of several pages is refused, and `config check` warns. An offset list has no mark on its last page, so without a declaration it is accepted if the overlapping request finds no further record and the first page is then unchanged. That still assumes that the page is not changed and changed back within those three requests; `paging.version` needs no such assumption.

**Test.** `PagingTest.losesNoRowOfAListWithoutAStableOrder`, which was seen to fail without the fix.

**Cost.** Owners add one option, or pay one more request for each list of one page.
