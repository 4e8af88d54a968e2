# A text search's time discloses the words of hidden documents

**How it showed.** The manual stated it, from the design. Under a row filter, `remark LIKE '%uranium%'` on an indexed field became a filter of the store, in a view and in a source. The index listed the candidates among all documents, and the store decoded them before it tested the row filter. So an empty search took longer for a word that hidden documents have. It was not timed. `@@` and `%` were not affected in a `WHERE` clause: they can fail, so `SecurityBarrier` had already wrapped them in a test of the row filter.

**Options.**

| Option | Verdict |
|---|---|
| `BarrierSearch` for such searches, as for [other row filters](../view-row-filters.md) | Not built. It covers views only, and gives up the indexes of the search's other filters. A source would still search its index among given ids, and the samples behind estimates would still be tested |
| Keep the index, and intersect its postings with the visible ids first | Not built. The length of a posting list shows |
| **No text filter from the predicates of such a user** | Chosen. They stay residuals, which every plan evaluates after the row filter, as for a field without an index |

**Fix.** `FilterNormalizer` gets the row filter, and makes text filters only of that filter's own predicates. A second path had the same cause: a store's test of the items of documents that are already selected, for a fetch, a count or a grouping, consulted the index after its first evaluations. It now reads only those rows, for every user.

**Cost.** Such a user's search for a rare word evaluates it on every visible document that the other filters leave. That was not timed.

**Test.** `TextIndexRowFilterTest` counts the text filters that reach the stores of views and sources. It failed for all three row filters before the fix. The second path has no test of its own.
