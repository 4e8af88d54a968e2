# Queries on materialized views

## Problem

The [cached views](cached-views.md) stood in for one source at a time. The mediator's operators still ran in rounds, which costs nothing inside one process, but a round trip for each once a view is on other machines. An OR, a NOT EXISTS or a top-k took several. A view also had to be complete or absent, so one lagging id sent the whole search to the sources.

At 300 million dossiers, p99 was 99 to 110 ms with 29 calls a search, and 1.7 s for `duty_gap`. `mrn LIKE 'ZCBA3F12%'` and one year's `sum(declared_value)` by port passed the 30 s timeout.

## Decisions

| question | chosen | not chosen, and why |
|---|---|---|
| What a call carries | The whole condition, the order and the limit. The response has the matches and the uncovered ranges and ids, from one read | Subqueries, as to a source: one round trip for each operator |
| How a slice evaluates it | A union of at most 16 selections goes straight to the store. Each repeats the conjuncts around an OR, so that the store chooses an index for each alternative. Anything else runs the mediator's operators over a federation of one source, after the store's bounds have ruled out most slices | The operators for everything: they plan again for each slice. A second evaluator for residuals: the same logic twice |
| Where coverage lives | Nowhere. Each page is one stateless call, merged with the fallback's page for the uncovered ids | A stream that remembers its slices: coverage changes between pages and replicas |
| The fallback | The next best view, then the sources under a limit of 64 searches | The sources at once: a dossier that has just entered a filtered view would cost 30 calls to the ports |
| An expression's error in a slice | The slice is uncovered, and the sources decide | Raising it: all shards may be asked at once, so the error may come from a document beyond the page |
| Expressions | Sums and differences of item sums and counts. A query's comparison is brought to the form `terms + constant OP 0`, and matched as a multiset | Any SQL, matched as a tree: `a - b > T` would not match `a > b + T`, and the federation file would need the SQL analyzer |
| Overflow | Sums are stored in 128 bits. The indexed value saturates, and is used only for constants below 2^62 | Leaving such a document uncovered for ever |
| A source that forbids copies | Its fields or its partition are left out, with a warning | An error: attaching one read-only port would invalidate every view |
| The page's headers | A call to the view, in the same round as the sources' fetches | In the search's response: it saves calls but no round, and the filtered views that answer half of the searches do not hold whole headers |

### Few shards for a date window

[Summaries](slice-summaries.md) have since replaced this.

A shard may be skipped only if it certainly has no match, and an amendment can give an old dossier any date. So a mediator reads each shard's smallest and largest value with two top-1 calls in the background, and uses them while the log shows no commit in that shard's ids since. The newest shard changes too often for that and is always asked; reads back off for it.

In identity order the first shard often fills the page. A table by the filter's shape decides whether to ask it first or all at once. The first threshold was a miss rate of 0.5, which suits the median. It is now 0.15, for the tail.

### An order by a field, with a conjunct at a source

The first version chose between walking the order in the view and ranking the source's matches by estimates. It compared the walk with the matches among all documents, not those in the date window, so it walked far too long. At 300 million, a commodity over a price in a window had p99 1,274 ms. Now both methods take turns with budgets that grow fourfold, and the listing stays within the view's first and last match.

## Measurements

300 million dossiers, 8 view nodes, 1,500 searches/s, single runs:

| state | p99 ms | `top_value` | `duty_gap` |
|---|--:|--:|--:|
| cached views | 99 to 110 | 193 | 1,700 |
| first version: 13.7 calls a search | 67 | 133 | 92 |
| with shard bounds, parallel slices, the threshold of 0.15 and changes to the fetch | 48 | 65 | 47 |

The changes of the last row were deployed together, so their separate gains are not known. [Scaling](../docs/scaling.md) has the current figures.

3 million dossiers, views in the mediator, one query at a time. The machine was shared, with a load of 60 to 110 on 32 cores, so only the calls and large ratios mean much. Each time is the least of up to 200 runs, and of 2 without views:

| query | ms | calls | without views: ms | calls |
|---|--:|--:|--:|--:|
| `mrn LIKE`, by a scan of the view | 261 | 0 | 1,277 | 541 |
| the same, with `prefix_indexes` | 1.5 | 0 | 1,098 | 603 |
| carrier, value and NOT EXISTS an inspection | 0.6 | 0 | 11 | 31 |
| a due date, a tax type and a status | 0.6 | 0 | 13 | 31 |
| the duty gap, a role and a port | 0.4 | 0 | 45 | 8 |
| an `hs_code` prefix and a carrier: the view is an operand | 8.7 | 3 | 22 | 36 |
| one year's sum by port | 47 | 0 | 187 | 68 |
| the same, reading adjacent headers straight from their column | 37 | 0 | 171 | 68 |

The mix makes 2.0 calls a search there. View evaluation is about a third of the mediator's samples: 21% searches and 10% fetches.

| customs views at 3 million | MiB | of the sources' 2,700 |
|---|--:|--:|
| chosen composite indexes | 560 | 21% |
| an index for every filter of the sources, a prefix index on `mrn`, and a stored count | 672 | 25% |
| the same without `parties.role` and `payments.tax_type` in the largest view (chosen) | 602 | 22% |

## Failures and wrong guesses

- The slices' operators first ran without the existence check, since a slice holds only documents that exist. But `id IN (...) AND NOT EXISTS (...)` then passed an id that the slice does not hold, such as an uncovered one. The differential test with lagging views found it.
- In-process calls passed atoms on the global header, and remote ones on the view's longer header. Only a document that changed after the snapshot is decoded with the atom's fragment, so the tests over constant data passed, and the benchmark's amendments did not. Conditions are now translated to the view's schema.
- `duty_gap`'s remaining tail was taken for its search, which needs at most 3 ms for 3 million dossiers. A high duty means many line items: a full page is 0.6 MB at a threshold of 10,000, and 2.9 MB at 100,000.
- While anything on the machine reads a disk, the store [verifies](block-checksums.md) each block that a read touches. That was 80% of a top-k with scattered probes, and 26% of a sum. A view node needs its views in the page cache for more than the saved disk reads.
- The target of 0.9 ms of CPU a search at 3 million was missed: the nodes used 1.9 to 2.1 ms at 6,000/s, with compressed responses. Compression and JSON take more of the mediator than the views do.

## Suggestions

`docfed view suggest` sees statements but no data, so it cannot tell a selective constant from a common one. It takes the most frequent equality, removes the searches that have it, and repeats. On 82,770 searches of the benchmark it proposed the same two filters and the same expression as the example declares. `tax_type = 'DUTY'` is frequent too, but only in searches that the first filter has already taken.

## The resulting design

| the query | what answers it |
|---|---|
| implies a view's `where`, and reads only what the view holds | That view alone, also while its sources are down: any filter, the order by a header field, and aggregates by header fields: `count`, `sum`, `min` and `max` of header fields, `count` and `sum` of items. Among several, a filtered one is preferred, then the smallest |
| compares a view's expression with a constant | A range of that stored value. The terms may stand in any order and on either side, but need the same `coalesce` |
| also tests something that no view holds | The view with the most conjuncts, as one operand beside the sources' |
| fetches documents, or one by its id | A view without `where` supplies each source's part that it holds whole. If it holds less of the partitions, it tells which one to ask |
| meets ids that a view does not cover | The next best view, then the sources, for those ids only. A mediator runs at most 64 such searches at the sources, and answers 429 once 256 wait |
| has `"use_views": false` | The sources alone |

A filter implies `where` if one of its conjuncts does, or every branch of an `OR`: `result = 'FAILED' AND lab_code = 'L07'` on one item implies `result = 'FAILED'`.
Row filters and hidden fields apply as they do to sources.

On view nodes, a search asks [few shards and slices](slice-summaries.md). A call that runs for over 3 ms spreads its slices over the idle cores.

`EXPLAIN` names the view, and gives the plan for each id range that it does not cover. `EXPLAIN ANALYZE` lists every call to a view.

## The size of a grouped response

A call stops at 1 MiB of groups, but each thread compared only its own totals and the finished ones with that limit, and counted characters. With 400 keys of 240 KB in three-byte characters, on 20 shared cores, one response had 19.2 MB. That grows with the cores, and a message may have 32 MiB.

A counter shared by all threads would stop each after its first window, and a grouping with some thousand groups would then need many more calls. Instead `GroupCollector` counts UTF-8 bytes, and leaves a slice whose totals would pass 16 MiB to the next call. Smaller results cost nothing more. The largest response of the same query was then 7.7 MB, in one run.
