# Materialized views: storage, build and maintenance

## Problem

Each mediator used to build [cached views](cached-views.md) for itself, from sampled traffic, each within one snapshot's lifetime. At 300 million dossiers over 1% of searches missed in each of the first 97 s,
eight mediators built the same three views, and a mediator took 61 s to restart. At 3 billion only the smallest view could exist. Commit 376e76e is the last with that cache.

The figures below come from a 32-core machine that other work kept at a load average of 40 to 100, unless they say otherwise. CPU times are the more reliable.

## Slices

A replica is a set of slices, each an embedded store under the sources' `VersionedStore`, with its own position and oldest snapshot.

| option | result |
|---|---|
| One store for each view, as in the cache | Its build must end within the snapshot retention, and an import or one damaged file loses all of it |
| Slice boundaries agreed by the cluster | Not built. A slice could then not end early, so a slow source or clustered ids could keep it from ever finishing |
| **Only the shard boundaries are agreed; slices are local** | Chosen. A node builds whatever gaps its range has, so a first build, a resumed one, an import and damage are one case |

The mediators learn the layout by polling the view nodes. It is only a hint, since each read reports its own coverage.

## Waiting for the right commit

A view shard must know which commit it needs before it answers at snapshot S, without reading every commit.

| option | result |
|---|---|
| Wait for S itself | Every follower wakes for every commit: with 26 view nodes and 2,000 amendments/s, up to 52,000 calls/s at the log's leader (calculated) |
| A last commit for each fixed id bucket, in the log's state | Not built. No fixed bucket suits dense, sparse and text ids at once, and it changes the stored state |
| **The head update carries the ids of the new commits** | Chosen. A mediator keeps the last 2,048, and finds the last commit of any range by a scan. Older ones count as touching everything, which costs nothing because a follower's position is at most one poll behind |

An import records its id bounds. Its record is unchanged without them, so old checksums hold.

## Documents that enter a filtered view

The cache fetched such a document at its commit's snapshot, which stalled the follower and failed after an outage. Now the id is a *gap* until it has been fetched at a fresh snapshot.
The insert belongs to no commit, and on a quiet log there is no later commit number to give it. So a slice counts in versions, 1,024 to a commit, and a read takes its version and its gaps from one immutable state.
Rows and coverage therefore cannot disagree, and the query side needs no exclusion list.

- The first version applied a large amendment's chunks in the follower. That reads about 40 MB from the log while searches wait, so a large amendment now opens a gap too.
- The first fetch asked all 30 ports and failed if one was down, so one outage kept every entering document uncovered. A document found in one partition now needs no other.
- A document that leaves the filter is evicted only after the retention, because hot documents move in and out.

Under 500 searches and 50 amendments a second on 3 million dossiers, the follower of all three customs views took 2.7 s of the mediator's 175 s of CPU, in its first minute.

## Build

The builder lists ids by range at the shards that can evaluate the filter, fetches 16,384 documents at a time in the bulk lane, and pushes sums down. Rows stay encoded until the one thread that writes the slice reaches them.

| measurement | result |
|---|---|
| `all_dossiers`, one slice of 1 million, in a new JVM | 14.8 s of CPU: 65% builds the segment (31% its indexes), 16% decodes, 7% spools |
| all three views of 3 million, in one mediator | 16 s; 562 MiB, 196 bytes a dossier |
| 300 million on 8 view machines | 3.3 million dossiers a minute for each core |

The segment builder is the limit, and it is shared with imports. What the views could save themselves is the repetition: replicas take turns at slices and copy the others' files, from a RocksDB checkpoint and hard links.
Two replicas planned from slightly different statistics do not have the same boundaries, so a copy may answer for only a part of what it stores.

What failed on the first run at 300 million, where all machines started at once:

- **Planning from the sources that happened to be up.** With no port ready, the layout gave all ids to shard 0, which built whole views. A layout or a build now needs every source's statistics; only copies go ahead without.
- **Keeping the last failure until a slice was finished.** A node showed `blocked` 100 s after its source was back.
- **Copies shared the build threads**, so a 1 MB slice waited behind builds of minutes.

At 3 billion, the last slice took a slow replica 234 s while its peer was idle. A replica that has been idle for half of its last build's time now builds such a slice too. That has not run at full size.

On one machine, a small fixed young generation made G1 grow each building node's heap to its limit, a fifth of the memory, for 0.3 GB of live data; the kernel killed two nodes. The limit is now 512 MiB for each building core.

## Cold code

Stored views did not make a restart warm, so a short warm-up stays: 5 s of searches drawn from the newest documents, with no saved profile.

The first 10 s at 190 searches/s after a restart of the whole cluster; 3 million dossiers, two view nodes, alternating runs. The load average was 150 to 190, so the latencies are mostly noise.

| `warm_up_ms` | node CPU ms a search | p99 ms |
|---|---|---|
| 0 | 32.8, 34.2, 31.7 | 2,232, 1,154, 2,619 |
| 5,000 | 28.3, 29.2, 22.1 | 1,010, 3,631, 62 |

The warm-up is bounded by time, so a busy machine gets less of it: 200 to 400 searches here. Pinning the mediator to four of the busy cores failed as a method, because it then got half a core.

At 300 million on real machines, 1,500 searches/s from the moment of readiness had no miss, and a p99 of 365 ms in the first 30 s (one run). Seconds 6 and 7 had 623 and 412 ms, for an unknown reason.
Three suspects were removed afterwards, without a measurement of each: full collections forced by class loading, the growth of a view node's heap, and history expiry on the follower's thread.
[cold-restarts.md](cold-restarts.md#restarting-the-whole-cluster) has the later findings. The likeliest cause then was the first amendments, whose driver started about 5 s after the others: no warm-up covered their path. It was not reproduced at 3 million, where the best run above had amendments from the start and a worst second of 140 ms.

## Left

- Coverage is by id range only. A slice is not built while one of its partitions is down.
- Numeric ids are taken as uniform within each source shard, so clustered ids give uneven view shards. Slices are cut by count, and are not affected.

## The resulting design

### Placement

Shard 0 has the newest ids, which get most searches, so give it any spare replica. Shards 0 and 1 hold one and two shares of the documents, and each other shard three.
The nodes choose the boundaries from the sources' statistics, and record them in the commit log. They choose again when the number of shards changes, or when that would halve the largest shard's excess over its share, as after a large import.
Numeric ids are taken as uniform within each source shard, so ids that cluster give uneven shards.

A view node should have its views in the page cache. It builds on one core for each 512 MiB of heap. `docfed cluster` gives it that for its share of the machine's cores: at least 2 GiB, and at most a quarter of the memory.

### How a view is kept

A replica is a set of *slices*. Each holds one id range of 1 to 4 million documents in an embedded store, with its own log position and the before-images of the last 10 minutes.

| subject | behaviour |
|---|---|
| build | Filtered views come first, and the newest ids first. Each core builds one slice, from the sources' shards, in their bulk lane. While the process serves searches, a third of its cores build. A slice whose sources take over 200 s ends where it has got to, so slow sources finish too. A restart keeps the finished slices |
| replicas | They take turns at building slices, and copy the other slices' files, so the sources are read about once. Mediators do the same among themselves |
| following | One follower for each process reads only the commits of its ids. A search waits up to 250 ms for the last commit in its id range, and otherwise finds that range uncovered |
| sums | They are updated from the changed items, so the view need not hold the items |
| a document enters the filter | Its id is uncovered until the document has been fetched, usually for milliseconds. If a source is down, it stays so, across restarts too |
| a document leaves the filter | It is deleted 10 minutes later, unless it has returned |
| a large amendment | The document is uncovered and fetched again, so later commits do not wait for its changes. If its stored rows exceed one for each KiB of heap, its slice is rebuilt instead |

### Failures

| event | effect |
|---|---|
| A node restarts | It opens its slices, catches up from the log, and is then `ready`. It reads no source |
| A view node is down, paused or cut off | Its replica answers. Without one, the sources answer for its ids, once a silent node has timed out: after a second, or several on an oversubscribed machine |
| An empty disk, or a damaged file | The slice is copied from a replica, even while sources are down, or else built again |
| A source is down | Views keep answering. A slice is built only while all of its sources answer |
| An import | Its documents are [staged or fetched](imports-in-views.md). Attaching a source's existing rows rebuilds all |
| A restore | Slices beyond the restored log are rebuilt. Backups hold no views |
| An external database is adopted anew, or its source's view is widened | The views that read it are rebuilt |
