# A tree of relational operators

## Problem

Every expression read one implicit current document, and a plan was a fixed sequence: filter, joins within the document, groupings, sort, limit. A query could not relate two documents, so "which dossiers used a container within 30 days of its seizure" was refused, as were window functions, `INTERSECT`, `EXCEPT` and recursion. That sequence is also what makes searches fast: the view rewriter sees the whole predicate of a document at once.

## Options

| Option | Verdict |
|---|---|
| DuckDB or Calcite as the engine | Not built. Each has a second type system, and neither knows the request's memory ticket, row policies or unknown values |
| Analyze every table as a relation, and recover the document plan by optimization | Not built. Every search would depend on a new optimizer finding the plan that it has today |
| Keep the document plan as the leaf of a tree, and build a tree only where the leaf cannot express the query | Chosen |

## Design

`PlanNode<Q>` is a sealed tree whose leaves hold a query: a `QueryBlock` in the analyzer, a `SelectPlan` after optimization, a `PreparedQuery` in the mediator. A `SelectPlan` reads either documents or a tree, and adds groupings, a sort and a limit. Above a leaf, expressions read only slots.

**Analysis.** A statement is first analyzed as before. A `FROM` clause or subquery that does not fit within one document records its parse node, and the analysis restarts with that node marked. A retry in place would need to undo the scope's state, and is exponential in the nesting depth. A statement that needed no operator before gets the plan that it had.

Subqueries across documents, window functions and `random()` are first ordinary calls whose arguments are the values that they read. So grouping, `DISTINCT` and name resolution needed no change. `OperatorPlacer` then cuts the block at the stage of each call, and inserts the operator.

**Invariants.**

1. The order of every operator's output depends only on the statement and the snapshot. A join returns its left rows in order, each with its matches in the right input's order. Statistics, batch sizes, views and spilling choose how matches are found, never their order. So any mediator can recompute any page, and `row_number()`, `string_agg` and `LIMIT` break ties alike everywhere.
2. A dynamic filter is a hint. It compares bare fields with constants, so it cannot fail on a document that a policy hides, and the join tests its keys again.
3. Every leaf is planned by the code that adds the row filter. Operators see only permitted rows. Under a row filter, estimates come from the filter's shape, because statistics cover hidden documents.
4. A partial answer is allowed only where fewer input rows cannot add or change an output row: inner joins of plain scans. Any other tree needs all its sources.
5. A value that is computed earlier than SQL says, such as a subquery in a `CASE` branch, carries its error, which is raised when the value is read.

**The selective side goes first**, although the order of rows is fixed. If the right input is estimated to be smaller, it is read into a hash table and its keys become a filter on the left scan. Otherwise batches of left keys become filters on the right scan (a bind join). Filters pass through joins, so a selective table reaches a scan that is several joins away.

**Correlated subqueries and `LATERAL`** are one operator, `Apply`. If equalities correlate the subquery, its rows are looked up like a join's, and the rest of it (other conditions, grouping, order, limit) runs on the matches of each outer row. This needs no rewrite rule for each form, and has no "count bug". If there are few distinct outer values with many matches each, it runs the subquery once for each value instead, so that the sources count and rank.

**Later pages.** A key cannot resume a join or a window, so such a page spools later rows to a file, by a key that any cursor of the run can compute. Only identities are spooled, and each page fetches its own documents. Without the spool, a page computes the earlier rows again and compares their hash with the cursor's. A blocking plan spools up to a million rows at its first page. A streaming plan spools nothing at its first page, which is often the only one, and 8 times the rows so far after that. Keeping the suspended iterator instead would have held a ticket, a deadline and open scans between requests.

**Spilling.** One structure, `RowBuffer`, is a list that moves to disk in blocks of 32 rows. It holds window partitions, work tables and percentiles' values. A join's table becomes a sorted `RowBuffer` with a sparse index. A grace hash join was not built, because it loses the order of the left rows and cannot split one frequent key.

**Grouping sets** are a `UNION ALL` of one grouping each. That reads the input once for each set, but the sources compute each, and the empty set needs no special case.

## Measurements

1,000,000 dossiers in 33 embedded sources, with all processes on 4 cores of a machine whose load average was about 40. The times are therefore noisy. Each is the range of 2 or 3 runs after a first, except those above 5 s, which ran once. Pages have 50 rows.

| Query | With views | Without |
|---|--:|--:|
| A plain search by carrier, for comparison | 39 to 45 ms | 46 to 47 ms |
| Dossiers that share a trader with one, as a join | 30 to 50 ms | 58 to 67 ms |
| The same as `EXISTS` over a join | 99 to 151 ms | 738 to 800 ms |
| Dossiers that share a container with one | 16 to 17 ms | 43 to 46 ms |
| Count of the uses of a container within 30 days of a failed inspection | 51 to 68 ms | 373 to 374 ms |
| The same dossiers as `EXISTS`, first version | 5.4 s | 9.9 s |
| The same, after the restart below | 309 to 409 ms | 839 to 1,031 ms |
| The 3 largest of 2 carriers, by `LATERAL` | 13 to 15 ms | 53 to 57 ms |
| `ROLLUP (port, status)` | 310 to 326 ms | 583 to 594 ms |
| A median by port; a rank of all dossiers | 5.3 s; 6.8 s | |
| A self-join of all dossiers on the container: first version; now | 20.4 s; 16.6 s | |
| A self-join of all dossiers on a computed key, spilled | 20.1 s | |

A scan of one field of all dossiers takes 1.4 s. So a spilled sort or join costs 4 to 17 µs a row on one core, and that is where vectorized operators would gain.

## What failed

- **A bind join could not change its mind about the left input.** With a page of 50, it expected matches within a few thousand left rows. Only 2 dossiers matched, so it read all million. It now counts the left rows that had a matching key, reads the right input whole once binding has cost as much, opens the left input again with the filter, and skips that many rows. Invariant 1 makes this exact. It is disabled once the query has read a read-only source.
- **Counting exchanged ids did not detect a bind that scans.** A view answers an `IN` list of 16,384 texts by scanning the column, which takes 0.4 s and exchanges few ids. The switch now depends on the time spent.
- **A pushed condition doubled at each level** of `SELECT n + n FROM (...) JOIN ...`. At 25 levels the planner did not return and took 18 GB. A move may now add at most 200 nodes.
- **250 windows overflowed a virtual thread's stack.** Operators may nest 100 deep.
- **`IS TRUE` was simplified for a field that is never NULL**, which a grouping set makes NULL. Such a query's columns are wrapped until the sets are built.

## Known costs

- If the table that gives the order is large, and the other side has more than 250,000 keys, the join walks all of the first table.
- A subquery that contains another subquery across documents, or is correlated outside `WHERE`, runs once for each distinct outer value.

## Checks

`RelationalConformanceTest` compares random statements with PostgreSQL 15, with and without views and a row filter, with pages that alternate between two mediators beside amendments, and during outages. Two runs of 2,500 statements, from the seeds 0 and 50,000, had no difference. `RelationalQueryTest` gives the joins random estimates and 20 kB of memory, and expects the same rows in the same order. Seeds from 1000 on make the differential tests over random layouts draw joins across documents.
