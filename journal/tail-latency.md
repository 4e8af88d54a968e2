# The slowest requests under faults, floods and imports

## Method

`benchmarks/tail-latency.py` runs the main job at 1,500 searches/s, and injects each fault on a schedule. All nodes and the driver shared 32 cores. **Every figure is one run, and all but the last were on a contended host:** the virtual CPUs waited for it for 5 to 7% of their run time with 2 million dossiers, and for 28% with 30 million. [The manual](../docs/performance.md#faults-floods-and-imports) has the current figures. A first attempt lost its output to a pipe's buffer and a timeout.

## What the measurements said

- **Faults of the log, a view node or a source were already within the target,** with a worst second of 75 ms. I had expected to work on them. The stall of 4.9 s after [a kill of the leader](log-failover.md#in-a-cluster) did not recur, but see [below](#an-election-that-takes-two-terms).
- **A mediator's own requests are lost with it.** A kill disconnected 39 searches, and a pause held its requests for as long as it lasted. No other node can answer them. I made the driver resend them, as a load balancer can, and took that out again: its tests define a lost connection as a miss, and the product would have gained nothing.
- **The restarted mediator had a second with a p99 of 795 ms.** The driver reconnected while its health check still failed, which a balancer would not. `--least-busy` now checks it, and the worst of the 40 s after a restart then had 19 ms.
- **A flood of amendments** raised the searches' p99 from 10 to 180 ms at 10,000/s, of which 3,900/s committed. See [admission](admission.md#a-flood-of-amendments).
- **An amendment costs about 3.5 ms** at 2,000/s: 2.2 in the sources, 1.2 in the mediator with its views, and 0.15 in the log. The first burst after a start is much slower than the second (the searches' p99 was 151 against 25 ms), probably while that code is compiled.

## Before and after

2 million dossiers and the default 37 nodes, one run each, in the same order of 15 s periods. The later commit also has other work on the search path, and its host was quiet, so **no difference here is one change's own gain.**

| | ead4c818 | dbf85971 |
|---|---|---|
| the main job: p99, and the sources' CPU ms a search | 10, 1.25 | 10, 1.12 |
| 100 imported dossiers a second: the same | 27, 2.12 | 27, 2.10 |
| the first burst of 2,000 amendments/s: p99 of searches, of amendments | 151, 296 | 31, 64 |
| the second: the same, and the sources' CPU | 25, 51; 3.92 | 17, 46; 3.67 |
| 60 s more | | 15, 43; 2.84 |
| 10,000 offered: the searches' p50 and p99; committed a second | 11.8, 180; 3,900 | 11.3, 135; 4,000 |

Lazy merges did nothing visible for small imports, so their cost is the staging of a segment and not its merge. The amendments' limit helped little on 32 cores: it tolerates 10 ms above twice the usual turn, and the searches' median stayed at about that. A smaller tolerance is untried.

## An election that takes two terms

In 16 kills of the leader, with 37 nodes on 4 cores, the worst second's p99 was 49 to 160 ms, and once 1,581 ms. That election skipped a term, and took 1.4 s. The probable cause, from reading the code, was a split vote. The tie-break worked only if a member had sent its own pre-vote before it received the other's. One that granted the other's first, and sent its own just afterwards, was granted too. Only Raft's vote timer then ends the term. Several such terms would explain the earlier 4.9 s. [That race is closed](log-failover.md#one-candidate-in-a-term).

## The cost of a commit

| Option | Result |
|---|---|
| [Merge lazily during a burst](embedded-store-writes.md#merging-during-bursts) | Built. Flushes and merges were the largest part of the tariff's CPU |
| No poll of an embedded store's constraints, which has none | Built. It was 4% of the ports' CPU in another profile. The gain was not measured |
| A port applies commits only on demand | Not built. Each amendment's read needs the shard's last commit, so it would wait for one more round trip and batch nothing. A read would have to name its document's last commit instead. The followers are a third of a port's work |
| Store only the changed fields in intents, revisions and the store's log | Not built. The flush would still rewrite the document, so one number beside 100 KB of text still writes that text several times |

## Searches that filter on line items

`importer_chapter` is the slowest shape of `--mix other`. The view lists a trader's dossiers in order, and the tariff tests them. The estimate for a code's prefix of two digits was ten times too high in the plans that I read, so the first window seldom filled the page.

| Change | Own effect |
|---|---|
| A window's ids go to the sources in one round. They were planned like a search, and cut at 467 ids | One round trip fewer for each window. Not timed alone |
| The second window is sized by the pass rate of the first, unless listing is cheaper at that rate | Not timed alone |
| A search by a field's order no longer runs twice when any document changes during it | Not timed alone |

At 30 million dossiers the mix had a p99 of 72 ms, against 61 to 77 on a quieter host before, so **a gain is not established.** A page needs 50 matches at a pass rate near 1%: 5,000 probes of several µs each, and more for a rare chapter. That alone is near the target of 25 ms. An index of the codes in the view would remove the probes, at the cost of copying every line item's code. Dividing a large probe among four calls to the one shard, so that it runs on four cores, is untried: the machine was too busy to measure it.

## Pauses of the collector

The mediator's longest pauses at 30 million dossiers were 302 and 113 ms at a remark, and 113 to 233 ms at young collections during the views' build. Reaching the safepoint took at most 6 ms, so my guess of page faults in mapped reads was wrong there.

A small program with the view nodes' options shows one cause. At a remark, G1 grows the heap until 40% is free, and `AlwaysPreTouch` touches the new pages within the pause: 94 and 132 ms for 210 and 160 MB. `MinHeapFreeRatio=0` kept those steps under 17 ms, but the heap then stayed full, with 145 collections instead of 62. No option was changed. Such pauses end once the heap has grown, so they may not be those of the view nodes at full size.

## Not attempted

- A lookup by `mrn` still calls every view shard. The field is not unique, so only an [index partitioned by term](slice-summaries.md#decisions) can prove that a shard lacks a value.
- Verifying blocks is unchanged.
- Lower priority for builds and merges. Each node has its own session, and Linux's autogroups then confine `nice` to the threads of one node.
