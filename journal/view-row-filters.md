# Row filters in views: no time may depend on hidden matches

## Problem

In a view, the user's indexed filters led, and a row filter that no index expresses was evaluated on their matches. So an empty search took longer if hidden documents matched. [The first fix](bugs/view-timing-discloses-hidden-matches.md) covered one text field with a small dictionary.

Under `status <> 'SECRET' OR carrier % 2 = 0`, on 55,101 documents, the search with hidden matches was the slower of a pair this often:

| Hidden matches | Before | After |
|---|---|---|
| 5,000 | 995 of 1,000, by 4.3 ms | 507 |
| 100 | 851, by 0.14 ms | 475 |
| 1 | 762, by 0.07 ms | 489 |

## Options

| Option | Verdict |
|---|---|
| Refuse such filters | The manual offers any predicate, and they can be enforced |
| Let the row filter lead in the mediator's operators | Built earlier: about 1 µs a document, and the store still chose the user's index for the ids that it got |
| Keep the index, and test a cached bitmap of visible documents | Not built. By estimate, 5,000 hidden postings still cost 20 µs, which 1,000 pairs detect |
| Test the row filter on every document inside the store, and the user's filters only on those that pass | Chosen, as `BarrierSearch` |

`BarrierSearch` compares decoded values. A compiled filter would be faster, but it skips a segment whose dictionary or range lacks the value, and hidden documents are in both. The store chooses for each segment: where the dictionary decides the filter, indexes are used as before.

## The same kind, in the operators

A search with `NOT EXISTS`, an expression or an order by text runs the mediator's operators on each slice. Their range came from zone maps, and their subqueries for one branch of an `OR`, or for given ids, lacked the row filter. Now the range comes from visible matches, and every subquery with a filter carries the row filter. That is sound because a row filter has no negated atom, and the operators still evaluate it. Documents that changed after the snapshot are tested against the row filter first too.

## Cost

Medians in ms on 605,000 documents, 4 cores, one run of each build on a machine that was busy with other work. "Slower" counts pairs of empty searches, with 5,000 hidden matches and with none.

| Row filter | No match, before / after | Page of 50, before / after | Slower of 300, before / after |
|---|---|---|---|
| `zone = 1` | 0.74 / 0.60 | 0.72 / 0.66 | 152 / 154 |
| `status <> 'SECRET'` | 0.61 / 0.56 | 0.60 / 0.78 | 138 / 165 |
| `status <> 'SECRET' OR carrier % 2 = 0` | 1.21 / 62.4 | 0.73 / 1.24 | 300 / 148 |
| `owner IS DISTINCT FROM 'x'` | 0.65 / 64.4 | 0.49 / 1.54 | 298 / 156 |

So a rare value costs 0.1 µs for each document of the view under the last two filters, which would be 3 s of CPU at 30 million. Two remedies are untried: a cached bitmap of visible documents that drives the scan, and a dictionary filter that can include NULL.

Equal counts are no proof of constant time. Under the first two filters an index still passes over hidden entries.

`ViewQueryTest.hiddenMatchDoesNotLeaveTheStore` counts the ids that leave the store instead of timing. Its five new filters failed before the change.
