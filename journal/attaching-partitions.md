# Attaching partitions, and ids that partitions share

## Problem

The manual described three wrong results under default settings ([review](review.md), [owners' data](owners-data.md)):

1. During an attach, restarted mediators answered with the adopted rows, and the others answered "complete" without them.
2. A create in flight could commit an id of the adopted rows.
3. Between two periodic checks, an id that an owner put into a read-only partition was counted twice, or joined with another document's fragments.

The first two have one cause: adopted rows had no position in the log. Options were rejected by reasoning, and not built.

## When the rows become visible

| option | verdict |
|---|---|
| when the node is ready | Every mediator is outdated at that moment, so the cluster is down until one has restarted |
| when the first restarted mediator answers | One cold mediator takes all traffic, and a rolling restart waits for ever for its unhealthy peers |
| by a command of the operator | A forgotten step leaves the source empty without an error |
| when the last outdated mediator has gone | Chosen. The node polls the mediators. The poll decides only the time: the log stops a mediator that it missed |

A poll that nobody answers does not count. Otherwise a firewall between sources and mediators would stop all mediators.

## How

The first guess was a new command in the state machine. An import that stages nothing already has every rule that is needed: it is rejected after a
create that its check has not seen, it rejects whatever read the sources before it, it drops cached views, and it stops a mediator that lacks its shard.
No record format changes, and a create no longer needs its extra quorum read.

A subquery names the shard's last commit in its snapshot, so "no commit yet" means "empty". That must not apply to the sources that a cluster began with,
or that an earlier build adopted. A marker in the node's directory cannot tell them apart after a lost disk. So the first source node that reaches the log
writes the sources' names to a write-once metadata key. A new cluster therefore makes no attach commits.

An added partition scans its ids twice: once for the check that every external partition passes, and once from the snapshot that its commit names.
The checks between nodes see rows that are not attached yet. Otherwise, of two partitions added by successive edits, the later would see nothing in the earlier, and the earlier does not know the later.

In one run, a managed database of 100,000 rows was attached to a cluster with 3 mediators, whose directories the previous build had written. It took 67 s, 58 s of them
for the mediators' restarts. A client asked the three in turn: at least two answered in each of 988 rounds, and none of the 2,162 answers was smaller than the one before it.

That run showed another fault. Its first amendment was commit 1, so the adopted document kept `_version` 1, and a second amendment with that `expected_version` would
have overwritten it. A node that adopts rows under an empty log now commits an empty import first.

## Wider views

Rereading the manual's list of allowed edits showed the same fault there. An outdated mediator omits a filter that the old condition implies, skips a source
that the old condition excludes, and writes a row without an appended field. An outdated source node accepted an import with a field that it could not store.

Views are now registered in the log's metadata, and a mediator compares them with its file whenever the metadata's version changes, which the snapshot read already reports.
Fingerprints were rejected: an equivalent rewording of a condition and its reversal would stop every mediator. The comparison is by implication.

## Shared ids in read-only partitions

| option | verdict |
|---|---|
| detect duplicates when merging the partitions' ids | Free, but misses every filter that only one of the two rows matches |
| the read-only node probes before it responds | A round trip in each subquery, and the node does not know partitions that were added after its start |
| the mediator sends the probes with its next round | Chosen |

In `SharedIdTest`, a search takes 2 rounds with its probe in the second, and a lookup by id takes 1 round and no probe, because its fetch has asked every partition. Latency was not measured.

A managed partition's ids are not probed: the engine checked them, so the read-only row is the invalid one, and an answer that never reads that row is right.

## Still open

- A partial answer includes a read-only partition's rows although an unreachable partition could not be probed. It names that partition. Omitting them would empty every read-only partition whenever any other is down.
- A read-only source with a wider condition is unreachable until the mediators have restarted. Serving the old view meanwhile needs a store that is opened twice.
