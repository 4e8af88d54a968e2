# A changed total hid a lost page of a single-use cursor

**Found by** a model tester of connectors.

**How it showed.** A retry after a 504 skipped five records, the owner appended five, and the answer was complete.

**Cause.** A total that changed was only a lower bound, which other records can satisfy.

**Fix.** That bound counts only for repeatable cursors. After such a scan, the reader repeats its first cursor, and starts again unless the same records return.

**What remains.** A constant total hides a lost page beside as many deletes and inserts. No response shows that, so the manual demands that a single-use cursor reads a snapshot or a list without deletes.

**Test.** `CursorRetryTest.losesNoPageForWhichAppendedRecordsMakeUp`. It failed without the fix.
