# SQL for analysts

A new user's ordinary questions were mostly refused: derived tables, `WITH`, the current time, watch lists, uncorrelated subqueries and everyday functions. All had to keep one snapshot, the user's policy, pushdown and bounded memory, without changing what the search layer understands.

## Derived tables

| Option | Verdict |
|---|---|
| Materialize every derived table and query it | Not built. A wrapper from a BI tool would read all matches before its `LIMIT`, and no filter would reach a source |
| A general relational algebra with rewrite rules | Not built. The engine has one join shape, and most rules would only recover it |
| One analyzed form, `QueryBlock`, on which the enclosing query builds | Chosen |

A block whose rows lie within one document merges into the enclosing `FROM`. Any other must be the only table, and the enclosing query appends its groupings to the block's. Only `UNION`, `VALUES` and a filter over a `LIMIT` need a new operator, which reads other plans' rows and numbers them, so that a cursor has a total order.

A grouping by the identity is rewritten to aggregates over the document's items. That one rewrite serves `GROUP BY dossier_id`, joins with such a table, and `IN (... GROUP BY ... HAVING ...)`. It moves `HAVING` into the document filter, where it may meet documents that have no group, so `1 / count(*)` is guarded or left in place.

## Sets and subqueries

An array parameter or an uncorrelated subquery is a placeholder in the cached plan. Each request replaces it by an `IN` list of literals. A new expression node for sets was the alternative; it would have needed support in the rewriter, in every view and in their codec. The cost of literals is a plan copy for each request: 10,000 values took 449 ms as an array and 467 ms as a written list, with 85 to 142 ms of mediator CPU and 2 s at the 30 ports.

A list of rows becomes one `IN` list for each column, which the sources filter by, and one look-up of the pair in the mediator. An `OR` of 1,000 conjunctions would have been 1,000 subqueries.

## Time zones

Fields are `TIMESTAMP`, which PostgreSQL would read in the session's zone when it meets a `TIMESTAMPTZ`. pgJDBC sets that zone from the JVM, so `lodged_at > now() - interval '1 hour'` would be wrong by the analyst's offset. The engine knows that its fields are in UTC, and converts them so. This is the one deliberate difference, and there is none in a UTC session.

## Measurements

3 million dossiers in 33 embedded sources, without views, median of three runs after one to warm up. The 32-core machine was shared and its load was above 60, so calls and bytes are the reliable columns. Each row of the first table is one change; the answers before and after were equal, apart from those that depend on the time of the run.

| Statement | Before: ms, calls, bytes | After | Change |
|---|---|---|---|
| count, `hs_code ~ '^8501[0-4]'` | timeout at 20 s | 433, 27, 4.2 MB | implied prefix |
| count, `left(hs_code, 4) = '8501'` | timeout at 20 s | 356, 27, 4.2 MB | implied prefix |
| `(SELECT trader_id ... 'IMPORTER') = x` | 9,582, 3,782, 67 MB | 34, 71, 50 KB | implied `EXISTS` |
| count, one day in `Europe/Berlin` | 8,217, 3,729, 43 MB | 91, 60, 29 KB | implied range |
| count, `now() - lodged_at < '30 days'` | 8,193, 3,729, 43 MB | 233, 64, 275 KB | implied range |
| count, `lodged_at + '1 month' > now()` | 7,335, 3,729, 43 MB | 300, 65, 346 KB | implied range |
| count, `to_char(lodged_at, 'YYYY-MM') = x` | 8,127, 3,729, 43 MB | 31, 30, 152 B | exact range by binary search |
| count, `date_part('year', lodged_at) = x` | 7,905, 3,729, 43 MB | 61, 30, 168 B | exact range by binary search |
| `UNION ALL` of two ports, top 50 | 2,003, 284, 11 MB | 20, 4, 1.9 KB | limit in each branch |
| `carrier IN` (all carriers of a port) | 1,579, 241, 9.3 MB | 498, 104, 9.7 MB | grouped in the reader |
| `stddev` by port, one year | 1,257, 2,250, 4.1 MB | 765, 360, not recorded | header batches of up to 32,768 |

The other constructs had no such gap. A page is 50 rows.

| Statement | ms | Calls | Bytes |
|---|---|---|---|
| One carrier's page, plain and as a derived table | 43, 49 | 45, 45 | 70 KB, 70 KB |
| `WITH` over a count by port | 69 | 61 | 666 KB |
| Join with per-dossier sums | 36 | 33 | 26 KB |
| count since `now() - interval '30 days'` | 24 | 30 | 151 B |
| 1,000 pairs in `IN` | 168 | 84 | 486 KB |
| Join with 1,000 rows of `VALUES` | 25 | 49 | 4 KB |
| All dossiers of this dossier's importer | 26 | 79 | 71 KB |
| Above 100 times one year's average | 133 | 138 | 4.4 MB |
| The importer's name in the select list | 9 | 42 | 5 KB |
| `UNION` of ids from two sources | 16 | 2 | 271 B |
| Comparison with a `float8` | 103 | 72 | 1.4 MB |
| `string_agg` and `bool_or` by dossier | 14 | 2 | 2 KB |
| One year ordered by `sum(duty)` | 359 | 104 | 1.5 MB |
| One year grouped by `to_char` | 841 | 2,250 | 4.2 MB |
| One year under an unanchored regular expression | 1,285 | 394 | 7.6 MB |

An unanchored pattern stays a scan, as `LIKE '%x%'` does.

The main job's statement, with a reader that returns 50 documents at no cost, took 2.5, 3.3 and 2.7 µs of CPU in the query layer before all of this and [metering](metered-evaluation.md), and 3.1, 3.9 and 3.7 µs after, alternating. A search costs milliseconds.

## The resulting design

### Derived tables and UNION

Each reference to a `WITH` table is a derived table. One that only wraps or filters a query sends the same subqueries as the plain form, and keeps its order.

| Derived table | Can be joined |
|---|---|
| Rows of documents or items, or groups by `dossier_id` over one collection | On the identity. |
| One row: constants, or aggregates without `GROUP BY` | With anything. |
| `VALUES` | One list in a `FROM` clause, by `=` on literals that are unique in it, and not on the left of `LEFT JOIN`. |
| With `LIMIT`, a `UNION`, or groups of several documents | No. It must be the only table, or stand in `IN (SELECT ...)`. |

A `UNION` whose terms select the same header columns or identities is one search. Otherwise each term is a search of its own, and receives an enclosing filter and, for `UNION ALL`, the `ORDER BY ... LIMIT`.

### Predicates that reach the sources

Besides comparisons of a field with a constant, these become filters that sources accept:

| Predicate | Filter |
|---|---|
| A comparison of `date_trunc`, `::date`, the year, or `to_char` with `YYYY-MM-DD` or a prefix of it | The exact range of the field. |
| A comparison of a time that is moved by an interval literal or a zone, or of `now() - field` | A slightly wider range. |
| `~ '^abc[0-9]'`, `left(field, 3) = 'abc'` | The prefix. |
| A comparison of the value of one item | `EXISTS` of such an item. |

### Aggregates at the sources

| Aggregate | Computed |
|---|---|
| `count`, `sum`, `min`, `max` and `avg` of header fields, alone or grouped by header fields | Without assembling documents. |
| `count` and `sum` of a collection's field for each document: in any clause, or by `GROUP BY dossier_id` | By the collection's sources. |
| `count`, `sum` and `avg` of a collection's field, alone or grouped by header fields | From those per-document results. |

The last two need sources that have the `aggregates` capability and accept the items' filter. With `allow_partial`, only `count(*)` of documents is computed this way. If the query also reads other data of the same read-only source, a document's items are fetched with that data, so that both come from one transaction.

### Conformance test

`PostgresConformanceTest` loads the same documents into a federation and into PostgreSQL, and compares the rows of 2,000 generated statements, read whole or in pages, with or without views and a row filter, and in two time zones. It needs PostgreSQL's `initdb`, and is skipped without it. For more statements:

```sh
./docfed test -Dtest=PostgresConformanceTest -Dconformance.seed=100000 -Dconformance.count=12000
```
