# A search's time in a view discloses hidden matches

`known/view-timing-discloses-hidden-matches`. Found by a model tester who reproduced the known issues.

**How it showed.** Under the row filter `status <> 'SECRET'`, an empty search for a carrier with 5,000 hidden documents was slower than one for an unused carrier in about 900 of 1,000 pairs, by 3 to 5 ms.

**Cause.** In a view the user's indexed filters lead, and `HeaderResidual` then reads each match to evaluate the row filter. `SliceSearch.findByOperators` also narrows the id range by the user's filters before the row filter runs.

**Options.**

- Let the row filter lead, as it once did. Every search then scans every slice: journal/access-policies.md has a p99 of 7.3 s on 600,000 documents, so such users would get timeouts on a large view.
- Cache each slice's visible ids for each row filter. A slice has a new version after each amendment in it, so the cache needs incremental maintenance and a memory budget. The store would also have to test the user's filters id by id, because an index's time depends on its hidden entries.
- Omit `elapsed_ms`. A client can measure milliseconds itself, so that would only hide the symptom.

**First attempt.** The first option was built: `needsBarrier` held for any row filter with a residual, and `findByOperators` no longer narrowed the range by the user's filters. With 5,000 hidden matches, the search was slower in 62 of 100 pairs (z = 2.4), against 994 of 1,000 before. So few pairs do not show that the leak is gone, and a run of 500 pairs for each carrier did not end in 150 s. Six sampled searches took 49 to 61 ms on 55,101 documents. Extrapolated, a search would reach the default timeout at about 30 million documents, so the change was dropped.

**Second attempt.** The store tested each candidate's dictionary code, and evaluated the row filter when it first met a code. The difference fell from 4.3 ms to 0.149 ms, but the search was still slower in 819 of 1,000 pairs. Under `status IN ('OPEN')` it was slower in 494, which suggested the fix.

**Fix.** `TextResidual` passes the conjuncts that read one text field to the slice's store. The store evaluates them on each segment's whole dictionary, whatever the search is, and searches with the resulting `IN` list. Recently amended documents are tested one by one within the store. The exact evaluation still follows, so this step can only omit documents, and a document that passed at the snapshot but no longer does is read from its before-image. If the search has an expression of its own, the range that the row filter scans now comes from visible matches alone.

With 5,000 hidden matches, the search was slower in 494 of 1,000 pairs. That is no proof of constant time: as under an `IN` list, an index still passes over hidden entries.

**Test.** `ViewQueryTest.hiddenMatchDoesNotLeaveTheStore` failed without the fix. `ViewFixture.checkPrefilter` failed without the handling of earlier snapshots.

**Cost.** Any search of a view with such a conjunct evaluates it on up to 2,048 values for each call, and builds a list for each segment. That was not timed alone.

**The other filters.** That fix left conjuncts that read several fields, compute with a number or pass NULL, and fields with many or long values. [view-row-filters](../view-row-filters.md) closes them.
