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
