# Indexes derived from capabilities

## Problem

At 300 million dossiers the treasury took 470 ms to find 3,000 ids for `status = 'UNPAID' AND tax_type = 'DUTY' AND amount > T`: it read the row of every unpaid payment.
A declared composite index fixed that query, but nobody had known to declare it, and its rebuild ran on one thread for 9 minutes.

All figures are medians of one run on one thread, on a 32-core guest that other jobs kept at a load average of 20 to 200. Differences under 1.5x mean nothing.

## Options

| Option | Result |
|---|---|
| An index for every subset of the filters | Exponential: 255 for a port's header. |
| Intersect single-field posting lists | Not built. Time follows the longest list that is read, and 3% of all payments are unpaid. |
| A quantile code of each range field beside each posting | Not built. It saves the row reads, but still reads every posting of the equality. |
| Indexes learned from traffic | Not built. The first queries of each shape would time out, and replicas would differ. |
| **An index for each pair of dimensions** | Chosen. A triple reads the matches of its best pair. |

Pairs stay few because the planner looks at each segment's values. Fields with at most 16 values form one dimension, nearly unique fields need no partner, and a range field that follows the identity keeps only its zone map.
A lookup may leave a part unfiltered and merge its lists, so `[status, tax_type, amount]` also serves `status` with `amount`.

## What each part gains

10 million dossiers, the tariff 1 million; µs.

| Subquery | Before | After | By |
|---|--:|--:|---|
| treasury: unpaid duty over T, up to 3,000 ids | 12,097 | 365 | the pair, and no row test for lists inside the range |
| treasury: `amount` between two adjacent cents | 106,877 | 104 | a single index with a key for every 256 rows |
| tariff: code prefix and `item_value` over T | 2,207 | 241 | the pair |
| tariff: code prefix alone, 50 ids | 19 | 59 | a loss: see below |
| port: top 1,000 values of a date window | 2,663 | 1,868 | a heap of primitives |

The old build ran while other processes read from disk, so it verified blocks twice, and the new one mostly once. That explains up to 2x of the first two rows.

- **Keys of a range.** With 64 equal quantiles the last key holds 1.6% of the rows, which is 140,000 unpaid duties at 300 million for any high threshold.
  Halving the keys at both ends fixed the tails, but a threshold at the 90th percentile still tested a quarter of its results. The keys are now evenly spaced on the logit scale. That last step was not measured alone.
- **Space.** One index on line items is 66 bytes a dossier. So in a long collection the pair with 16 range keys replaces the single index, and a prefix alone merges 16 times as many lists.
  At 1 million dossiers, all sources went from 774 to 818 bytes a dossier: ports 98 to 125, treasury 42 to 58, tariff 631 to 632.
- **Load rate.** It fell from 14,700 to 10,200 dossiers a CPU second. Computing keys in batches, with binary searches that run in step, brought the treasury back from 445,000 to 588,000 (before: 498,000 to 601,000).
- **Top-k** now guesses a threshold from the quantiles and searches a range of values, which can use the pairs. Alone it gained little on the shape above (1,868 to 1,688 µs), because each result's row is still read for its value.

## Rebuilding

A rewrite spools every document, and needs about 200 MB of heap for each segment, so only four would fit a source's heap. The reindexer copies the other sections as bytes and builds only the indexes.
Ordinals stay, so the shadow bitmap carries over. One thread works on each segment. The treasury's two segments of 10 million dossiers took about 20 s beside a running benchmark.

## The resulting design

The store has no options. What it indexes follows from the source's configuration:

| Declared | Stored |
|---|---|
| `equality` or `prefix` on a field | An index from value to rows. |
| `range` or `top_k` on a field | A zone map: the minimum and maximum of every 64 rows, in a tree. Unless the field follows the identity, as a creation time does, or is a collection's key, also an index by quantile. |
| Several of these in one fragment | An index for each pair, up to 8. Fields with at most 16 values count as one, up to 64 combinations. Nearly unique fields need no pair. |
| `required_binding` | Only the indexes that include a binding field. |
| `composite_indexes: [[a, b, c]]` | One more index. Put a range or prefix field last. |
| `stored_sums: [a]` | The field's sum for each document. It serves sums without a filter. |

An index costs about 3 bytes a row. A conjunction reads only the rows that pass its two most selective filters, so `status = 'UNPAID' AND tax_type = 'DUTY' AND amount > 10000` needs no configuration.
Declare a composite index only when three filters on fields with many values are selective together and not in pairs.

You can append a nullable field or a collection, make a field nullable, and change any index. Old segments stay readable, a new field is NULL
in them, and segments with other indexes get the new ones in the background, on all cores, by a copy of each file. The store refuses to open after any other change, and names the field.
