# A changed total disabled its check

`leads/http-total-zero-disables-check`

**Found by** a model tester who followed up earlier leads.

**How it showed.** A service had 250 records, served only the first 100 offsets, and said `total: 0` on its empty page. `count(*)` was 100 and complete. One appended record had the same effect.

**Cause.** `PageReader` accepted any record count unless all pages had the same total.

**Fix.** The total of an empty page after the first record is ignored. If the other totals differ, the count must reach the smallest.

**Test.** `PagingTest.reportsCappedListWhoseTotalChanges`.

**Cost.** None.
