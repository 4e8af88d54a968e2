# Splitting a shard, and rolling a range over

## Problem

A shard could only grow. A [range](shard-ranges.md) had to be added by hand, on ids that nobody had used yet, which does nothing for a live mirror, for text ids, or for a shard that is already too large or too busy.

## Design

A split replaces a shard by two *children*, which take its alternate stripes. A child's number and name alone determine its ids and its ancestors: `tariff.s3` becomes `tariff.s3.h0` and `tariff.s3.h1`. The definition lists the shards that are split.

**A child's commits are those of all its ancestors and its own, restricted to its ids.** The log derives the ancestors from the name, so it stores nothing about a split, and a follower reads the same way before and after it. A snapshot gives a child the last commit of that lineage. A backup's file of an ancestor fills a child, through the same filter.

A *reshard* is an entry of the [placement](replica-placement.md) with a source's next ranges and the learners of the new shards. It is a split, or a rollover, which appends an empty range.

| State of a reshard | Event | Next state |
|---|---|---|
| copying | all its learners are current, and no import is running | promoting, marked with the next version v and the parent's members |
| copying | a learner or its host has failed, the source's ranges have changed, an id of the new range is in use, or an operator cancels it | gone; the learners are retired |
| promoting | every learner votes, and the log accepts v | applied; the parent's members are retired |
| promoting | another change takes v | copying |
| promoting | it should be cancelled | the controller commits v without a change, and then as above |
| retired parent | two members of each descendant, or its only one, are current | deletable |

A child's learner is an ordinary replica, under the active definition with the split applied. It copies its ids from a replica of the parent **as of the log's horizon**, and replays the later commits, so it has the before-images of every readable snapshot. An import in between comes from the log if that has it, and else from the parent, as the documents of snapshot n that snapshot n-1 lacks.

## Invariants

- **S1** Under each version, every id of a source belongs to exactly one shard, and every shard has a member. One version removes a parent and adds both children.
- **S2** A lineage has each change of an id exactly once, in order. The log merges the lineage's commits by number, so this does not depend on the parent getting none after the split.
- **S3** A child's store holds only its own ids, at every snapshot. Every path into it filters: commits, imports, copies and backups.
- **S4** A child that has copied its parent can read every snapshot from the log's horizon on. So cursors and snapshots from before the split read the same rows. If no ready replica of the parent has that snapshot, as after a restore, the child has the oldest that one has.
- **S5** Some member of each child holds every import of its lineage. All learners vote, and the log refuses the version if an import follows a vote (P2).
- **S6** The parent's files stay until each descendant has current members (P3). Its nodes answer the requests of the earlier version until those have ended.
- **S7** A write that was prepared on the parent commits before the version or never, because the version is a fence. Its mediator starts it again on the children.
- **S8** No readable snapshot has an id of a range that a rollover adds (D6).
- **S9** A split starts only once every node has the feature level that reads lineages.

As for a move, S5 does not survive the loss of all of a child's disks between the votes and the activation. The parent's files then stay.

## Options

| Question | Option | Outcome |
|---|---|---|
| What the parent becomes | It keeps half of the ids, and one child is copied | Rejected. It halves the copy, but serving replicas would delete half of their rows and before-images, and filter every read meanwhile. One name would mean different ids in two backups. |
| | Two new children | Chosen. Nothing that serves is changed, so a cancellation has nothing to undo. |
| What a child copies | The parent's files, and then deletes the other ids | Rejected. It needs a filter for before-images, intents and a half-applied large commit, and leaves half of each segment dead. |
| | Rows, filtered by the sender | Chosen. It is the path of a restore. |
| Earlier snapshots | The parent keeps answering them for 10 minutes | Rejected. Routing would depend on the snapshot, in every caller. |
| | Copy at the head, and wait for the horizon | Rejected. Each split would take 10 minutes, and the horizon stands still in an idle cluster. |
| | Copy at the horizon, and replay | Chosen. If the parent's snapshot of an import expires during a long copy, the child copies once more. |
| Where the lineage is | A map in the log's state | Rejected. A learner needs it before the commit, and every archive and backup would need it too. |
| | In the name | Chosen. |

## Sizes and loads

The controller splits a shard at `max_shard_mib`, and rolls the newest range over at 75% of that, which moves no data and so comes first. The new range starts an eighth of the newest range's ids ahead. If the ids overtake it before the activation, the rollover is cancelled and starts further on. If they are sparse, the new range stays empty, and the old one is split. A live mirror gets no range, because its owner may insert any id.

A replica's load is its rate of subqueries, which the controller already gets with each status. The process's CPU time would be a better measure, but includes its compiler and its own copy, and needs a new field in the agents' reports. Subqueries of different cost count alike.

## Checks

- `PlacementSimulation` runs splits and rollovers with its crashes, stale observations and old and empty disks, for 60 more seeds. It catches three more injected defects: a reshard with one vote, a split that ignores an import after the votes, and a rollover that ignores a create after its check. It models a disk as a count of imports, so it says nothing about the filters.
- `ShardSplitTest` compares every recorded snapshot and a cursor after nested splits, for numeric and text ids. `SplitCopyTest` has a horizon above 0, and backups. `LiveReplicaChangeTest` splits mirrors under an owner's transactions. `PlacementTest` kills a learner, takes its disk, and kills a replica of the parent, under recorded traffic.

What failed:

- An import that began just after a split was refused, because an idle mediator had not noticed the version, and an import cannot be repeated. It now reads the head first.
- After `restore --all`, a split never ended: the restored parent had no snapshot as old as the horizon, which stood still. I had expected the horizon to pass it within 10 minutes.
- Under a new, empty log, the agents dropped the splits from `placement.json`, because no version of the controller showed them, and the files no longer loaded.

## Measurements

Three hosts as loopback addresses with TLS, 22 processes on four cores of a busy machine, 300,000 dossiers, `docfed bench` at 60 searches and 6 amendments a second. One run each. No request failed or was wrong in these windows.

| Window | Length | p50 | p99 | Slowest |
|---|--:|--:|--:|--:|
| none | 87 s | 4 ms | 24 ms | 73 ms |
| split of the tariff, about 200 MB with 2 replicas | 50 s | 15 ms | 835 ms | 1,365 ms |
| the same split on a new cluster, with the [shorter switch](cluster-definition.md#a-shorter-switch), and a usual p99 of 18 ms | 42 s | 11 ms | 183 ms | 634 ms |
| rollover and then a split of one half, unaided, with an import every 2 s, with most of that switch | 60 s | 15 ms | 239 ms | 438 ms |
| none, with those imports | 38 s | 6 ms | 71 ms | 121 ms |

So the target of twice the usual p99 is missed here. The four learners start and build their stores on the cores that serve the searches, and the version gives each mediator a new runtime. Each learner has the parent export its half, so a shard with r replicas is read r times. Copying one replica of each child, and then its files, would read it once, and was not built. Larger shards and rates were not measured.
