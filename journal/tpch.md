# TPC-H, and scans of items

## Problem

A second schema shows whether the engine is general. TPC-H's queries 1, 4, 6 and 12 gave the published answers at the first attempt, at scale factors 0.01 and 1. The only missing SQL was `INTERVAL '90' DAY`. The library ships answers only for 0.01, so those for 1 come from the TPC kit's `dbgen/answers`, as copied in the repository `bayandin/tpc-h`; that copy's query 6 was not available, and its figure is the one that several independent test suites quote.

The data goes through JSON Lines, not `DocumentGenerator`. That service assumes the ids 1 to N, and order keys are sparse. Every source node would also build the library's 300 MB text pool.

But the engine was tuned for pages of 50 documents. Query 1 made 17,526 subqueries, and `count(*)` fetched six million keys.

## Changes

| Change | Gain by itself |
|---|---|
| A fetch batch grows from 256 to 4,096 documents while the last one used under a quarter of its byte limit. The margin matters: each document beyond the limit costs a call of its own | Query 1: 13.4-15.8 s to 8.8-9.0 s. Query 12: 1.1-1.5 s to 0.7 s. Queries 4 and 6: within the noise |
| `count` and `sum` over one inner join, grouped by header fields, use the sources' aggregates for each document | `count(*)`: 6.5-14.6 s to 0.6-0.8 s. It was not timed with large batches alone |
| Constant calls in a filter are folded, and arithmetic allocates no argument array | Not timed alone. The interval had been added for every row, in 4% of the profile's samples |

Those are single runs under changing load. Below, the old and the new mediator ran alternately on the same sources, three times each, at a load average of 45 to 110. Each figure is the last of two or three executions.

| Statement | Old, ms | New, ms | Old subqueries | New subqueries |
|---|---|---|---|---|
| Query 1 | 6,422, 6,012, 5,568 | 3,741, 3,439, 2,715 | 17,526 | 1,122 |
| Query 4 | 259, 152, 162 | 88, 72, 59 | 683 | 64 |
| Query 6 | 191, 169, 204 | 114, 96, 81 | 724 | 52 |
| Query 12 | 573, 486, 502 | 259, 234, 187 | 2,385 | 174 |
| `count(*)` of `lineitem` | 4,082, 3,664, 3,225 | 667, 245, 185 | 17,604 | 312 |
| `sum(l_extendedprice)` | 3,986, 3,527, 2,967 | 284, 266, 210 | 17,604 | 312 |
| `sum(l_quantity)` and `count(*)` by `o_orderstatus` | 4,591, 4,200, 2,907 | 1,155, 942, 870 | 23,464 | 968 |

The first query 1 after a start took 8.3, 11.3, 6.0 s with the old mediator. With the new one it took 19.5 s once, which was not explained, and under 4 s otherwise.

## What remains

Query 1 is bound by one mediator core, at 0.5 to 0.6 microseconds a row. Its profile is flat: expressions on `BigDecimal` 41%, the group table 19%, decoding rows 13%. Neither of the next steps was built:

- Arithmetic on scaled `long` columns, a batch at a time, would remove the allocation in all three.
- Id ranges could be aggregated in parallel. But admission gives a query one slot, so that one report cannot slow the searches, and it would have to grant several.

Sources return one count or sum for each document, which gains little with four items each. A subquery that returns one total would make `count(*)` independent of the number of documents, but every store and the versioning would need it.

## Times at scale factor 1

Scale factor 1, with all nine nodes on 16 cores of a shared AMD EPYC machine with a load average of 45 to 110. Each figure is the last of two or three executions, in each of three starts of the mediator. `docfed tpch run` prints the first four rows' figures. Generating and loading took 69 s. The column "New" above has the times. Query 1 reads 104 MB from the sources, and queries 4, 6 and 12 read 2.7, 2.0 and 6.8 MB.
