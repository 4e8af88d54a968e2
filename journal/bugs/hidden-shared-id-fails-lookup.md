# A hidden shared id got 502, where an absent id got no rows

`known/hidden-shared-id-fails-lookup`

**Found by** a model tester of the known issues.

**How it showed.** Two read-only partitions held order 7, which the row filter `status <> 'SECRET'` hid in both. Its lookup got 502, and that of an absent id no rows, so the user learned the id. The user's listing failed too.

**Cause.** The fetch that serves the row filter failed on the second header before the filter had run.

**Fix.** That fetch evaluates the filter on each header. The later id check reports the id only if one of them is visible.

**Test.** `UnverifiedIdTest.hiddenSharedIdGetsTheResponseOfAnAbsentId` and `sharedIdWithAVisibleHeaderIsReported`.

**Cost.** None.
