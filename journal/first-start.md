# The first minute of a cluster

## Problem

A newly loaded cluster of 30 million dossiers on 16 cores refused 55% of 1,500 searches/s in its first minute, and some for 73 s. The mediator's log showed why:
it built the view of failed inspections in 14 s, then a search view over all dossiers in 62 s, each while the searches that lacked it saturated the cores. The row view for
the ports was still missing after three minutes, so `trader_history` made 19 calls instead of 3.

All figures are single runs on 16 cores of a machine that other jobs also used. They include a cold driver. [docs/performance.md](../docs/performance.md) has repeated ones.

## Options

| option | verdict |
|---|---|
| Keep views on disk across restarts | Not built. It does nothing for a first start or an import, and a view would have to prove that its log was not restored from a backup |
| Views over the newest ids first | Not built. Half of the date windows are old, so it would lower the load but not p99 |
| An AOT cache | Not built: [node-startup](node-startup.md). It stores profiles, not optimized code |
| **A warm-up that needs no traffic** | Chosen |

The catalog alone says that a partitioned header makes every search call every partition. So the warm-up copies the partitions' rows into one view, with an index for each
filter that they accept. It replaces the search view (2.0 GB) and the row view with one of 2.9 GB, read in one pass. Statements drawn from the capabilities and samples then compile the read path.

| step | `cluster up` waits | seconds with refusals or timeouts |
|---|--:|--:|
| none | 0 | 73 |
| the copy, on a third of the cores; it had not ended | 60 s | 14 |
| the copy on all cores, 45 s | 60 s | 7 |
| sample statements limited to the last 50,000 ids, so that 5,000 ran instead of 834 | 53 s | 6 |
| a restart with a saved profile and a 10 ms delay at the sources | 60 s | 3 |

## What failed

- **The copy hid the demand for a better view.** It served the header fields, so the view of failed inspections was built without them. `top_value` then walked the large view,
  its p99 rose from 22 to 430 ms, and the mediator's CPU from 2.0 to 3.8 ms a search. A field that a view over all documents serves now counts as demand for views with a base,
  at three calls. Half a call was too little: the total then lay just at the threshold for a build, and two of three cold starts on a quiet machine never built the view.
  Those runs had a p99 of 38 and 45 ms instead of 18, and saturated near 4,200/s.
- **Unrestricted sample statements.** Random filters over 30 million dossiers are mostly slow ones, and they used the time that should have compiled the common path.
- **Compiling without speculation.** The warm-up sends no amendments, so the first ones invalidate optimized code in the mediator and the large sources.
  `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` compiles unreached branches too. It cut the mediator's optimizing compiler from 8 and 17 s to 5 s in the first 20 s of traffic.
  But two pairs of clusters that ran at the same time (1 million dossiers, 800/s, 12 shared cores) gave 4.82 and 4.69 ms of CPU a search when warm, against 4.43 and 4.40,
  and 6.6 and 5.5 in the first 25 s, against 6.5 and 5.9, with a worse p99 in both.

## What is left

The build costs the mediator about 7 µs a dossier: a third decodes rows, a fifth encodes them again, and a fifth is the collector. Copying the sources' bytes would remove half.
The first seconds of traffic still build the views with a base, and compile the amendment path.
