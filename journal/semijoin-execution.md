# Semijoin execution

## Problem

All fragments share one key, so a query is set algebra on ids, followed by one fetch. The order decides the cost: for "carrier, failed inspection, unpaid duty" at 3 billion documents,
an analytic model has headers first moving 43 million ids, and the smallest set first 370,000. Predicates are correlated (unpaid duty is 8 times as likely after a failed inspection), so estimates alone mislead.

## Options

Only the last was built. The reasons against the others are arguments, not measurements.

| option | against |
|---|---|
| Full reduction (Yannakakis), then join | Linear in the inputs, and the inputs are billions. `LIMIT 50` gains nothing |
| Greedy static order (SDD-1) | Trusts estimates, ignores round trips |
| Bloom filters | Cannot drive an index or an anti-join, and 1% false positives of 3 billion exceed the true matches |
| Leapfrog over remote iterators | Each seek is a round trip |
| Windows of fixed id width | Needs dense numeric ids |
| **Windows ended by a limit on the driver** | Chosen |

The driver asks each shard for its first *n* ids, and the window ends where the first shard reached its limit. That works for sparse and for string identities, bounds memory, and makes a cursor just an id.
Each operator keeps a pass rate whose estimate counts as two passing ids, so a wrong estimate is outweighed within one window and the driver changes.

## Statistics

A source publishes a uniform sample of rows, and nothing else. Histograms and distinct counts would have had to be written for each store; from a sample they are derived once, in the mediator.
The first version binary-searched boxed values, which took 1.1% of the mediator's samples on its own. Counting text in a hash table and numbers in a `long[]` removed it from the profile.

## Measured

With no cached view, on 3 million dossiers, the classes make 8 (`either_risk`, one port) to 101 (`top_value`) calls, 41 on average, and move 1.5 to 167 KB, nearly all of it the final page.
At 200,000 dossiers, 41 other query shapes were within 1.9 times their hand-made plans.

## Wrong guesses

- **A call was costed at 30 µs.** Under the real mix it is 100 to 300 µs at a lightly used source, because the process wakes with cold caches. At 120 µs in the model, the planner stopped asking the ports for id bounds,
  and the treasury became the busiest source of a cold cluster. The constant is now 80 µs.
- **Fetching a source's own set instead of binding** cannot be used for a partial answer: after a failure it does not tell which candidates are undecided.

## Later

[Window planning](window-planning.md) replaced the choice of driver and window size, and a [materialized view](view-queries.md) indexes the difference of `duty_gap`.
