# Ranges of stripes

## Problem

A source's ids were striped over all its shards. At 3 billion dossiers the tariff has 88, so a page of 50 neighbouring dossiers
still called about 23 of them, a second replica had to be bought for all ids or for none, and a source could not grow.

## Options

From a model of the workload at that size, not from a cluster:

| layout | calls a page, mean | p99 | busiest shard's share of rows |
|---|--:|--:|--:|
| stripes of 256 | 22.9 | 43 | 1.9% |
| stripes of 1 million | 11.0 | 41 | 14% |
| 11 ranges of 8 shards, with stripes of 256 | 6.7 | 33 | 8.8% |
| 88 ranges | 3.0 | 33 | 51% |

`cluster plan` takes the third. One range is the earlier layout, and a shard's name and stored identity do not depend on later ranges, so stored data opens unchanged.
A lookup without an id range still asks every range in its first round.

## Adding a range without a wrong answer

The danger is a row in an old shard whose id the new layout assigns to a new one.

- **Restarting the old source nodes first**, so that they refuse such ids, needs no protocol. It is an outage for each shard with one replica, 88 times.
- **Activation by the new nodes**, through a reservation in the log's metadata, was built first. A mediator with the old file had to be stopped by a check before every write.
- **A version of the [cluster definition](cluster-definition.md)** replaced it. The command checks that no document has an id of the range, and the log refuses the version if a document was created after that check.

The check asks the header's sources, and the source's own shards, which may hold rows without a header. It reads the log back to the horizon, because an older snapshot still shows a dropped document.
