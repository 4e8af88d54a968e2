# Views during imports, captures and changes of the definition

## Problem

An import discarded every slice between its smallest and largest id. At 800 searches/s on 300,000 dossiers, three imports of one dossier made 34% of a minute's searches miss. A large capture, an added field and a new layout also left ranges to the sources until they were built again. And any import failed if another committed meanwhile.

## Imports

| option | result |
|---|---|
| List the ids in the log, and fetch those documents after the commit | Proportional, but every search that can see them calls 30 ports until then: for seconds after a million. Chosen as the fallback |
| Commit a small import as a transaction of creations | Not built. It changes histories, and does nothing for a large one |
| Find the missing ids by listing the range at the sources | Not built. It costs the range, and needs the sources to be up |
| **Stage the views' rows before the commit, as the sources' are** | Chosen. The follower then attaches a segment |

Staging is only an optimization, so it needs no agreement. For each slice and import commit, the follower takes the first case that applies, before it advances the slice's position:

1. The ids in a range for which this slice has received every message, in sequence, are attached. Only memory records that, so a restart, a copy and a slice that was built meanwhile have nothing staged.
2. Other ids of the log's list become gaps, up to 16,384. So do staged ones if one has the id of an open gap, or was too large to send.
3. Otherwise the slice gives up the range. It keeps one side if that has most of its documents. The narrower range is in the store's journal, because a copy's descriptor may be older than its files.

The staged headers enter the [summary](slice-summaries.md) before the commit. A superset is always safe.

Another import's commit is a conflict only if its list has one of this import's ids.

300,000 dossiers, one view node, 38 processes and the driver on 4 cores of a busy machine, one run each. No search or amendment missed, and 1,000 sampled answers of each run with imports equalled the reference.

| searches/s | imports | searches' p99 ms | import until visible: p50, p99 ms |
|--:|---|--:|--:|
| 200 | none | 25 | |
| 200 | 100 dossiers a second | 133 | 386, 537 |
| 100 | 100 every 2 s, beside one of a million | 141 | 466, 906 |

**The p99 misses its aim of twice the usual value.** Each import costs each of 33 sources about 15 ms of CPU for a segment, its merge and their syncs, all at the same moment, which 4 cores take over 100 ms to run. The views' part is 45 ms on one node. 32 cores should absorb that burst, but that was not measured. The million took 253 s there, and committed after the searches had ended.

Two later runs at 100 searches/s, on three view nodes, included the commit. An import of 100,000 caused no miss, and its worst second, a p99 of 741 ms, was when all sources built their segments. An import of 150,000 into 300,000 also moved the layout. Its dozen builds and as many copies overloaded the 4 cores, at a load average above 100: 164 of 7,051 searches missed, within 3 s of the commit.

**Failed:** a limit of eight times the view's size on a staged import. 35% of new dossiers are unpaid, against 6% of all, so that view refused the million, and built its range in 9 s. Only a node without any document now refuses a large import.

## Large captures

Their changes are in the log, so the follower reads and applies them like a small one's, up to a budget of the heap. Gaps for their ids would have read the sources, and made each search carry the ids.

## A changed definition

Each slice records its `ViewContent`: the filter and expressions, and for every position of the schema whether it is stored. A position that the record lacks was added later, and is NULL in all older rows unless an external database holds it. Such a slice is only reopened. The derived fields start at a multiple of 16, so that an added field seldom moves them.

Not built: serving the old definition of an edited view while the new one is built. Adding a view under a new name, and removing the old one afterwards, does that.

## A new layout

A slice that leaves its shard is *retired*: it is followed and served, until its new shard reports the ids. The mediators route by the ranges that nodes report, and the new shard copies the files. A node whose disk is nearly full discards retired slices, because two could otherwise wait for each other.

Going from two view nodes to three at 150 searches/s took 9 s and caused no miss. The switch of the definition made one second's p99 1.3 s (one run).

Still uncovered until built: the ids of a removed view node, views that move from the mediators to the first view nodes, a rebaseline's range, and a capture above the budget.
