# A search's time in a view discloses hidden matches

`known/view-timing-discloses-hidden-matches`. Found by a model tester who reproduced the known issues. **Open.**

**How it showed.** Under the row filter `status <> 'SECRET'`, an empty search for a carrier with 5,000 hidden documents was slower than one for an unused carrier in about 900 of 1,000 pairs, by 3 to 5 ms.

**Cause.** In a view the user's indexed filters lead, and `HeaderResidual` then reads each match to evaluate the row filter. `SliceSearch.findByOperators` also narrows the id range by the user's filters before the row filter runs.

**Options, none built.**

- Let the row filter lead, as it once did. Every search then scans every slice: journal/access-policies.md has a p99 of 7.3 s on 600,000 documents, so such users would get timeouts on a large view.
- Cache each slice's visible ids for each row filter. A slice has a new version after each amendment in it, so the cache needs incremental maintenance and a memory budget. The store would also have to test the user's filters id by id, because an index's time depends on its hidden entries.
- Omit `elapsed_ms`. A client can measure milliseconds itself, so that would only hide the symptom.
