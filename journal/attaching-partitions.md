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

## The resulting design

### Adopted rows

The commit log continues from the rows that a managed PostgreSQL or MongoDB shard began with. The first node to pass the id check
records a checksum of their mapped values in the log, also if there are none. So start a replica that has the rows first.
Each database is scanned for this when it is adopted, and not again at a restart.

| a later database holds | its node |
|---|---|
| the same rows | becomes ready |
| no rows | copies a replica, or waits for a backup |
| other rows | stays `recovering`. Stop it, empty its directory, and give it a copy of the right database or an empty one |

To adopt other rows, because the wrong replica was first or the owner has changed a database that was given back:

1. Stop the mediators and the shard's nodes.
2. Create the file `force-adoption` at the path that the refused node reported, and start that node. It records its checksum and deletes the file.
   It then replays the shard's amendments, which were computed from the old rows, so check the documents that they changed.
3. Give the other replicas empty databases and directories. Start them and the mediators, and take a new backup: older ones hold the old rows.

Until an added source is attached, its only replica may change its rows without this file. The checksum depends on the mapped columns and their types,
so a copy from before the adoption needs the file after the view has gained a field.

### Ids in external stores

An owner's rows never passed the id check of an import. So if an external source is one of several partitions of the header, or has
shards, its node verifies that each id belongs to its shard and to no other partition. A managed or an added source is `recovering` until that has passed once,
and needs the other partitions to be up. `docfed config check --values` finds the conflicts between external stores beforehand, and `cluster up` fails at one. An offset or prefix resolves them.

| source | checked | on a shared id |
|---|---|---|
| managed | when its rows are adopted. Creates and imports keep the ids distinct from then on | The node stays `recovering` and names the id and the other source. Drop the other document. Or stop the node, give the database back to its owner, correct the rows, and start it with an empty directory. An added source with several replicas also needs `force-adoption`. |
| read-only | by every query, at the partitions that are reachable | The query gets `SOURCE_ERROR`, which names both sources. |
| read-only | by the node at its first start, and then after pauses of at least 10 s. The partitions together spend about 5% of the time on this | The node stays `ready`, and its reason names the id and the other source. A subquery that returns or counts the id is a `SOURCE_ERROR`, also while the other partition is down, until the owner has corrected the rows. |

In a new cluster with adopted documents, commit 1 is an empty import, so that every amendment raises their `_version`.

A query checks the ids that enter its answer, and those that `NOT EXISTS` or an expression excludes, unless only a managed partition has returned them. That costs one more round of subqueries, and `count(*)` lists a read-only partition's matching ids.
An unreachable partition is not compared, so the check never makes it relevant. An id that the owner reuses during that outage is noticed once both partitions answer.

A read-only database's part of a document is fetched in one subquery, and so in one transaction if the store has them, up to 16 MiB. A filter that needs several subqueries to it is evaluated again on such a fetch, also for counts.
The rest of a larger document is read in later transactions. A document that its owner changes during a search can be missed if it moves between the branches of an `OR`, or between pages.

A query also gets `SOURCE_ERROR` if it fetches two items with one key from different partitions of a collection.
Where that can happen, the mediator fetches the items to compute `count`, `sum` and the size in `_truncated`. It cannot happen
between two managed partitions, or two that are split by a header field or by the collection's key.

### Adding a source or widening a view

Nodes restart one at a time after an edit of the federation file. The edit takes effect
for all mediators at one point in the commit log.

1. The new or restarted source node asks the mediators, at their `address`, whether they know its view. While one does not, the node is `ready`,
   and its reason in `GET /v1/cluster` names that mediator. A wider view also waits until every node of the source runs with it.
2. Once a mediator has answered and none is outdated, the node records its view in the log.
3. From then on, an outdated mediator that did not answer refuses queries and amendments with 503, and fails its health check.
   A source node that starts with a narrower view stays `recovering`.

| edit | until it takes effect |
|---|---|
| an added external source | It counts as empty, and refuses writes with 503. |
| an added embedded source | Its first write makes it take effect at once. |
| a wider condition, field or collection at a managed source | The source refuses imports, and amendments with a value outside the old view, with 503. |
| a wider condition at a read-only source | The source is unreachable. |

Each shard of an added external source is *attached* by a commit, which counts as an import:

- Its rows exist from that snapshot on. A cursor that began earlier never shows them.
- An amendment in flight is retried on the new snapshot, and an import that has already checked its ids gets `VERSION_CONFLICT`.
- If an earlier create or import took one of its ids, the shard stays detached and `recovering`, and names the id. The other sources keep serving.
- Materialized views are built again.
- Of sources that are added together, those that decide which documents exist are attached last.
