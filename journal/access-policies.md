# Row and field policies in queries

## Problem

A policy must hold in filters, counts, cursors, plans and errors on every interface, at no cost to the main job.

## Choice

Filtering results would be wrong for counts and limits, and would have to be repeated in each protocol. So the analyzer applies the policy: hidden fields fail name resolution, and the row filter is a conjunct of the document filter. The policy is part of the plan cache's key, so it costs nothing for each query, and `port = 'P03'` prunes 29 sources like any other predicate.

## Errors are a channel

The reader orders conjuncts by cost, so `1 / (declared_value - 5) > 0` can run on a hidden document, and a failed cast even quotes the value.

| Option | Outcome |
|---|---|
| Evaluate the row filter first | Forbids starting from the selective source. Rejected without measuring. |
| Wrap each operation that can fail on a document's values in `CASE WHEN row_filter` | Chosen. Plain comparisons, which are what sources accept, stay bare. |

The first version left constants unguarded, so that sources could filter by `$1 - INTERVAL '7 days'`. Review showed that `CASE WHEN secret > 5 THEN 1 / 0 END = 1` then fails exactly if a hidden document matches, and that a `LIKE` pattern ending in a backslash failed only after matching a prefix. Constants still stay bare, but for a user with a row filter they are all evaluated before any document is read.

Estimates, subquery traces and byte counts also depend on hidden documents, and are withheld. Response time is not disguised.

The same counts were still in `/v1/queries`, `/v1/metrics` and `/v1/cluster`. On an idle cluster, the difference between two readings of a global counter is one query's count, so they are withheld too. Nearly every metric moves with a query's work, so that endpoint is refused instead of filtered. `unversioned_sources` told whether a hidden candidate had reached a read-only source; it now follows from the statement alone.

## Creating an id

A `create` made the rows that read-only sources held for its id visible, whoever they had belonged to.

| Option | Outcome |
|---|---|
| Never reuse a dropped id | Misses ids that never had a header. |
| Refuse such an id for everyone | Prevents adding a header to rows that an owner has already published. |
| Refuse it for a user with a row filter | Chosen. The error is that of any collision, so it does not tell rows from a document. |

The collision is checked last. Otherwise a deliberately invalid `create` would test ids without ever committing. A preview skips the check. It still differed during an outage, because an absent id needs every partition and a hidden one needs the header's other parts, so both now ask all of them.

Testing this showed two more leaks. The history completed an old commit's header with the current one, so creating a dropped id exposed its amendments if the filter read another part of the header; it now undoes the later commits. And amendments evaluated a filter with NULL for the fields of read-only sources.

## Latency and outages are channels too

`experiments/hidden-documents/measure.py` alternates two requests with equal answers. The cluster had 300,000 dossiers, the ports in three sources, and no warm-up. The hidden dossier has 500,000 line items, and the row filter is `port = 'P07'`. These are medians in ms of 14 to 231 samples, from one run of each build on a machine busy with other work, so only the two figures of a pair compare.

| Pair | Before | After |
|---|---|---|
| GET, hidden / absent | 20.6 / 15.9 | 7.5 / 8.1 |
| id and a predicate on items | 10.1 / 7.7 | 4.6 / 5.3 |
| the same under an `OR` | 104.5 / 11.7 | 4.9 / 5.1 |
| right / wrong guess of the status | 9.1 / 7.0 | 4.0 / 3.7 |
| right / wrong guess of an item | 10.9 / 7.5 | 3.3 / 3.5 |
| right / wrong guess of the `mrn`, without an id | 9.6 / 7.8 | 4.2 / 3.8 |
| GET with a partition down, row filter on `carrier` | 404 / 503 | 503 / 503 |

| Option | Outcome |
|---|---|
| Pad response times | Rejected: the padding would have to cover the largest document, and does nothing for outages. |
| Always let the row filter list the candidates | Rejected without measuring: a search for one rare item would bind every visible id, 100 million for one port at 3 billion dossiers. |
| **Let it list them up to a bound, and otherwise apply it right after the driver** | Chosen. The bound of 16,384 is one subquery's ids, and was not tuned. Above it the driver still reads hidden documents, which the manual states. |

`HiddenDocumentTest` compares subqueries and statuses instead of times. Users without a row filter take the same path as before.

The first version cost those users most of their throughput, which only the final benchmark showed: 1,650 to 1,770 of 4,000 searches/s were answered, at 6.8 to 7.3 ms of CPU each.
The cached view of failed inspections has 10,600 dossiers, which is under the bound, so every search on it evaluated the row filter for all of them. The bound now applies to the row filter's own estimate, not to the view's size. A first fix dropped that estimate whenever the view was smaller, so a hidden match took 9 requests and no match took 1.
In one profile each, the filter fell from 53% of the mediator's CPU to 9%, its share before the change.

A read-only partition leaked existence during an outage: only an id that it returned was probed at the other partitions. Under a row filter, absent ids are now probed too.

## The row filter always leads

The bound of 16,384 candidates left a channel that repeated searches could narrow to one document, and it made the plan depend on an estimate. It is gone: `RowFilterRewriter` puts each user predicate into the row filter's own subquery if one source accepts both, and behind a barrier node otherwise.
The ids of `id = 1 OR (id = 2 AND ...)` lead too, so that form does not list every visible document. The rejected cost is now paid without views: in `BoundedWorkTest`, a search for a rare item binds all 150,000 visible ids. A view is one source, so there everything shares the subquery.

That first held only for a row filter that the store can evaluate. With `status <> 'CLASSIFIED'` the row filter led inside each slice, and so scanned it: on 600,000 dossiers, 60 searches/s had a p99 of 7.3 s and took 156 ms of the mediator's CPU each.
Now the store's filters lead within the view's call, unless the search has an expression of its own, which could fail or be slow on a hidden document. 300 searches/s then had a p99 of 12 ms and took 5 ms (one run each, with TLS, on a busy machine).
A hidden match now costs one header read and one evaluation within that call. Its effect on latency was not measured.

The probes for absent ids are gone as well. The id check no longer fails on an outage, so it has no outcome that could tell a hidden id from an absent one.

## The resulting design

The row filter is applied before the user's own predicates. A document read, or a query with `id = …` or `id IN (…)` sends the same subqueries for a hidden id as for an absent one. Both get the same status, also while a source is down, and no collection of a hidden document is read. History, previews and amendments get the same status too. 

In a search, each of the user's predicates shares the row filter's subquery, or receives only the ids that the row filter has passed. So without a materialized view that holds the row filter's fields and the predicate's, a search for a rare item in another source tests every visible document.
A row filter of equalities, `IN` lists and ranges is the fastest. Any other, such as `status <> 'X'`, is tested document by document: in a view, on the matches of the user's equalities, ranges and prefixes. It is tested on all documents instead if the search has another kind of expression, or has no view.

A user with a row filter gets no estimates, no counts in `stats`, `/v1/queries` or `/v1/cluster`, and 403 from `/v1/metrics`.
While a partition is down, such a user's lookup of a hidden id fails with 503 like that of an absent one. If the sources cannot evaluate the row filter in one subquery, so does that of a visible id, unless the filter rules out that partition.

| Such a user can still learn | Through |
|---|---|
| That an id is in use | An officer's `create` gets `ALREADY_EXISTS`. The same holds for an `amendment_id`, and an owner's unique constraint discloses a value. |
| How many commits there were | Snapshot numbers count all of them. |
| That a narrow id range holds a hidden document | One more round trip, if the sources cannot evaluate the row filter in one subquery. |
| That an id is hidden, not absent | The latency of history, a preview or an amendment. A mediator that knows the document's partition asks fewer sources, and a header that is split over sources takes further round trips. |
| Possibly a hidden document's existence or a value | A source's own time for a subquery, which holds the row filter and the user's filters on that source or view. In a view, a hidden match of those filters can cost one evaluation of the row filter. Latency is not padded. On the embedded store, up to 300 samples on a busy machine showed no consistent difference; more samples or a slower store may. |
| That some hidden row is invalid, or that two partitions hold a hidden id | A `SOURCE_ERROR`, which names no value and no id. |

If users must not learn even that, give them a separate federation.
