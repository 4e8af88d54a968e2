# Planning the federated search

## Problem

Cached views had hidden the path below them. Without them, at 300 million dossiers and 100 searches/s, 23% of the example query passed a 10 s timeout, and one search sent 293 calls to the lab in 13 rounds.
On the demo's data, a filter that no source accepts sent 28,000 to 175,000 subqueries with `LIMIT 50`, and took 0.6 s without the limit. The causes, from the code and from `EXPLAIN ANALYZE`:

- A lookup that was the only operand never grew its window, even if its recheck dropped every id.
- Every source had the same constant costs, and a call's cost was not part of the choice of driver.
- The choices were spread over the operators, so nothing could test a plan without running it.

## Design

`WindowPlanner`, `SlicePlanner` and `SemijoinPlan` are pure functions of `Estimate` records. Operators only observe counts and execute. Costs come from each source's responses.

A `LIMIT` trades the fixed cost F of a window's calls against work V on ids, like renting or buying. The first window is as small as the estimates allow. Each later one spends at least 2F on ids, and up to eight times the last, so the extra calls cost less than the search without a limit.
A top-k walk is a bet that may be lost entirely, so it may spend half the cost of finding all matches.

## Each change's own gain

Means over 200 random searches with `LIMIT 50`, from `BoundedWorkTest`'s generator: 150,000 documents, 11 shards. The counts are deterministic. Each row below the second removes one change from the final planner.

| planner | rounds | calls | ids moved | most calls of one search |
|---|--:|--:|--:|--:|
| before, at 06691b8 | 95.3 | 706.9 | 164,776 | 38,460 |
| **final** | 5.8 | 27.0 | 150,447 | 147 |
| no least size and growth after a short window | 10.1 | 47.9 | 146,994 | 324 |
| residual batches not grouped by partition | 5.8 | 29.9 | 150,447 | 371 |
| no buffering of a shard's unused ids | 5.8 | 27.1 | 151,234 | 147 |
| no listings in the driver's round | 5.8 | 27.0 | 150,403 | 147 |
| no id bounds | 5.8 | 27.0 | 150,447 | 147 |

The rest of the gain is sizing a lone lookup's window by its recheck rate, and rechecks in rounds of 4 MiB. The last three changes gain nothing at this size, and were not timed apart at 300 million.
There, traces show them at work: later windows of a busy trader asked 9 to 11 of 31 port shards, and a date window of one year read 107,000 of the lab's 1.06 million ids.

On 3 million dossiers, the four unbounded shapes now send 652 (`mrn LIKE`, a scan of all headers), 192, 142 and 201 calls. The benchmark's mix went from 40.1 to 38.8 calls, because 30 of them are one round to the ports whatever the plan.

At 300 million on the reference layout, one run each:

| build | result |
|---|---|
| 376e76e, with hand-made treasury indexes | p99 507 ms at 100/s, 5.5 s at 250/s |
| this planner, and derived indexes | p99 300 to 390 ms at 100/s; saturated near 350/s |
| and the first step of [cost per id](cost-per-id.md), and a smaller first window | p99 152 ms at 100/s, 392 ms at 500/s, 1.2 s at 750/s |
| and its second round | 1,000/s without a miss, at p99 1.3 s |

So the planner removed the disasters, and the store's cost for each id set the capacity.

## Roofline

| size | floor | measured | limit |
|---|---|---|---|
| 3 million | 39 calls at 53 to 67 µs ([transport](rpc-batching.md#the-roofline-of-a-call)), and about 1.5 ms for the page: 3.6 to 4.1 ms | 6.4 to 7.5 ms at 1,500/s, before the store's changes | Waking 33 processes. An id does not reveal its port, so nine classes of ten ask all 30 |
| 300 million, the example query for a mid-sized carrier | 660,000 ids listed and 1.4 million bound, at 10 to 30 ns: 20 to 60 ms of CPU, over 33 shards | 160 ms of latency in 10 rounds, when idle | No two of its three sets are small. The ports spend 12 ms of CPU on an average search, and their 24 cores are 66 to 79% busy at 1,000/s |

Next: send a machine's partitions one copy of a bound id set; start the next window's listing while this one filters; learn costs for each filter, since one source's filters differ fivefold.

## Tried and rejected

- **Roaring bitmaps on the wire**, intersected without decoding (`experiments/id-sets`, two sets of 131,072 ids, least CPU time of 200). They save about 7 ns an id, and cost up to a byte more, which is 20 ns in the test machines' tunnel. They win only above a density of about 10%, and need a second path for 64-bit and text ids. The varint deltas stay, with branch-free merges.

  | density | varint bytes | ns before | ns now | bitmap bytes | ns |
  |--:|--:|--:|--:|--:|--:|
  | 0.01% | 2.18 | 18.0 | 15.3 | 3.22 | 18.7 |
  | 0.1% | 1.88 | 17.8 | 15.3 | 2.12 | 9.9 |
  | 0.4% | 1.60 | 24.1 | 17.0 | 2.03 | 8.9 |
  | 3% | 1.02 | 17.2 | 8.9 | 2.00 | 8.8 |
  | 20% | 1.00 | 11.7 | 8.5 | 0.63 | 3.0 |

- **Splitting one shard's listing into parallel subranges.** Not built: the whole limit of 131,072 ids takes about one more round trip, and a truncated first subrange would waste the others. Rounds therefore grow with the logarithm of the work only up to that limit, and linearly beyond, as bounded memory requires anyway.

## Wrong guesses

- **Five seeds were not enough.** The property test passed with them, and 14 of 60 seeds failed, all in an order by a field: the walk gave up only once it had spent the whole cost of ranking, and reached 3.9 times the work without a limit. With the bound of one half, all 60 pass.
- **Bounds looked cheap.** Priced at one round of calls, they raised `commodity_unpaid` from 43 to 61 calls at 3 million. They must now save three times their cost.
- **The first window trusted independence.** Unpaid duty is eight times as likely after a failed inspection, so a page of 50 found 431 matches in 39,000 ids. It now starts at an eighth of the estimate, if that still exceeds 2F.
- **Checking only the ids of an answer** missed a shared id that `NOT EXISTS` had excluded on the other document's rows. Checking all excluded ids then reached those that a row filter hides.

## The resulting design

### Search

The federated search walks the identity in windows. In each, one operand lists candidate ids and the others filter them. `planner.cost` makes every choice as a pure function of the estimates:

| choice | rule |
|---|---|
| driver | The operand with the least total work until the page is full |
| filter order | The lowest cost for each eliminated id first. A *barrier* runs last, whatever it costs |
| bind or list | A filter sends the candidates to its sources, or lists its own ids in their range. An id goes to every partition unless one has returned it. Listings that are clearly cheaper share the driver's round trip |
| window size | The first is as small as the estimates allow. After one that falls short, the work on ids is at least twice the cost of the calls, and grows up to eightfold. A window has at most 524,288 ids, which bounds memory |
| id bounds | A range filter on a header field that grows with the identity, such as a date, becomes an id range if that saves three times the cost of asking. The bounds come from the sources at the query's snapshot; statistics never exclude an id |
| order by a header field | The search walks that order at the sources and filters each slice, for at most half the cost of finding and ranking all matches. Then it does that instead |

- Samples from the sources give the first estimates, and the counts of each window replace them. Each source's cost for a call, a bound id and a returned id is learned from its responses.
- A shard's ids beyond the window stay buffered, and a shard without further matches is not asked again.
- Counts, and sums over a document's items, stay in the sources that have the capability. For `sum(a) - sum(b) > T`, `sum(b)` is computed only where `sum(a)` reaches T or some `b` is negative.
- The mediator remembers which partition returned an id, and asks only that one for the document.
- A filter that no source accepts reads every candidate. Without another filter, that is a scan of all documents.
- Read-only sources have no snapshots. A filter that needs several subqueries to one is evaluated again on a single fetch, and ids of read-only partitions are checked against the other partitions.

Every operator yields only ids that certainly match. An unreachable source is therefore unknown, never empty: it cannot make `NOT EXISTS` or a sum true.
A source fails a query only if it leaves some candidate undecided. A row filter leads the search: the user's predicates share its subquery or follow a barrier.

`EXPLAIN` shows the starting plan, and `EXPLAIN ANALYZE` every subquery that ran. After 10,000, it sums the rest for each source.

### Fetch

A batch starts at 256 documents and grows to 4,096 while they are small, or to 32,768 for header fields alone. It holds at most 2,048 items of each collection and 4 MiB from each group of sources. Larger collections continue in chunks of 512 KiB, each requested when the client has taken the last.
