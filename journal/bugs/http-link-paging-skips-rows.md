# Link and cursor paging skipped unchanged rows

`mongo-http/http-link-paging-skips-rows`

**Found by** a model tester of the MongoDB and HTTP stores.

**How it showed.** A service's next links held an offset. Its owner deleted a record of the first page before the second was read. Record 11, which nobody had touched, was missing from an answer marked complete, even with `total` set.

**Cause.** `PageReader` assumed that links keep their position, and ignored a total that changed.

**Fix.** After each page the previous one is read again, and so is the last. A difference or a falling total starts the scan again. `stable_cursor: true` omits these reads. An opaque link cannot be overlapped as an offset is, so a shift that is undone and repeated exactly between the reads, with no visible fall of the total, still passes. Pages before the first record are not read again.

**Test.** `PagingTest.losesNoRowWhenALinkHoldsAnOffset`.

**Cost.** Twice the requests for a list of several pages. A service with single-use cursors needs `stable_cursor: true`.
