# The cluster definition

## Problem

Every process trusted its own federation file and cluster file. Five stored copies, polls between nodes and a hash in each subquery reconciled them, in about 2,400 lines. An edit was a rolling restart in a fixed order, and could stay half accepted for any time. On three sources with one replica each, adding a field failed 117 of 239 searches around the edit. The names of 34 files in [bugs](bugs) concern such edits, and most of them concern an edit that some node had acted on and that was then withdrawn.

## Design

A *definition* is the federation file's text, the stored layout of its fields, and the placement: the shards and nodes. The commit log holds a sequence of them. Version 1 has no commit number. Every later version is one commit, a compare-and-set on the version and a fence for every older write.

A process never changes a `Federation`. For each version it builds a *runtime*, whose log client and RPC connections are bound to that version.

- A bound log client returns no head of another version, and no commit that follows the next version. It throws `DefinitionChangedException` instead.
- Every call between nodes carries the caller's version. A node holds a call of a later version until it has switched. It answers a call of an earlier version only if both versions read the same rows.
- A mediator pins a runtime for each request, and runs a request again on the next runtime if it meets `DefinitionChangedException` before it has responded.

### A change

The command is the only coordinator, and keeps no state that matters.

| State | Event | Next state |
|---|---|---|
| Planned | the operator confirms | Validating: the proposal is announced in the log's metadata, with an expiry |
| Validating | a node refuses, the timeout ends, or another version is active | Aborted |
| Validating | every requirement of the plan has its votes | Activating |
| Activating | the log accepts | Active |
| Activating | a commit after the checked snapshot may contradict a vote | Validating, for the conditional votes only |
| Activating | the outcome is unknown | Activating: the same command again |
| Activating | another proposal has taken the version | Aborted |

The announcement lets the added nodes start, and the console show the change. No safety property depends on it.

A vote is *unconditional* if it depends only on the definition and on a database's schema. It is *conditional* if it depends on data: that no id of an added partition or range is in use, that a removed shard is empty, or that two mappings give the same values. A conditional vote names the snapshot that it has checked, and the log refuses the activation if a create, an import or a commit of the named shards follows that snapshot. The node then checks only the commits in between.

## Invariants

- **D1** Versions form one sequence. At most one proposal with base version v becomes v+1.
- **D2** Validation writes nothing on a node of the active definition. So an abort, or the death of the command, has nothing to undo.
- **D3** Every commit was planned, prepared and committed under the version that is active at its number.
- **D4** A node applies a commit only under that commit's version or a later one.
- **D5** A request reads only snapshots up to which its runtime's version is the newest. With I2, a request that starts after the command has returned uses the new version, on any mediator.
- **D6** A conditional vote holds at the commit that activates its proposal.
- **D7** A position in a row, a collection's index and a shard's name never get another meaning.

A node that missed versions loads only the newest one, and replays older commits under it, which D7 allows.

## How a node switches

| Node | Option | Outcome |
|---|---|---|
| Source | Swap the schema inside the running store | Not built. Every store and cache would need a second, mutable state. |
| Source | Close and reopen the store in the same process | Chosen. The socket stays, running calls are cancelled and queued again, and new ones wait up to 6 s. A node whose shard is unaffected only advances its version. |
| Mediator | Restart the process | The earlier procedure. It loses connections and compiled code. |
| Mediator | One runtime for each version | Chosen. The new one takes over the unchanged views from the old one. |

A managed database may already have values in an added column, or rows in a wider view. Their checksum must be in the log before a write changes them. Recording it during validation would break D2, and was the cause of several bugs with withdrawn edits. So the node records it after the activation, and holds that shard's writes meanwhile.

An added node runs under the proposal, so that it can copy its shard and vote. It marks its directory with the proposal, and empties it if another one is activated.

## Fields

Rows are stored by position, so the position is the field's id. The alternative, an `id:` for each field in the file, makes every operator maintain numbers. Instead the planner matches names against the active version, takes renames from `renamed`, and appends the resulting layout to the stored text as a comment. So the stored text alone rebuilds the federation, also in a backup. A drop beside an addition of the same kind is refused, because a forgotten `renamed` would discard a column.

## Local settings

Replicas of a managed source need different databases, so a node's own file overrides the connection options. A plain override made `apply` unable to change a URL on machines with an old file. So an override counts only if no earlier version had that value.

## Migration

The first process that finds no definition writes its files as version 1, after comparing them with the records of the earlier release. An edit that was pending at the upgrade is refused, because nothing would validate it.

## Checks

`ChangeSimulationTest` runs the command's state machine and the nodes' admission rule with 200 seeds, with crashes and lost and repeated messages, and catches three injected defects. `DefinitionTest` applies every kind of change while three clients amend and search through two mediators, and accepts no failed request.

## Measurements

Three embedded sources with one replica each and 50,000 orders, upgraded from the previous release. Two clients searched and one amended, about 35 requests a second in all. One run, on four cores of a busy machine, so the times are noisy. Each row covers the command and the two seconds after it.

| Change | Requests | Failed | Slowest | Validation and switch |
|---|--:|--:|--:|--:|
| none | 186 | 0 | 0.11 s | |
| add a field | 193 | 0 | 0.35 s | 0.5 s |
| add a capability and a view | 180 | 0 | 0.38 s | 0.4 s |
| add a source | 343 | 0 | 0.12 s | 3.1 s, with the node's start |
| drop a field | 202 | 0 | 0.40 s | 0.5 s |

Large stores and high rates were not measured. A store's reopening replays its unflushed changes, and a view over `*` is built again for each added field, so both may cost more there.

## A replica that misses a remapping

The vote on a new mapping compares the two columns at the commit that activates it. A replica that was down compared them at its own, earlier position, where an amendment that it lacked could make them differ, and stayed refused. Ignoring the amended rows was rejected, because the store's checksums are incremental and would start from wrong values. Instead the node applies each missed amendment under the mapping of its own version, and compares again.

## A shorter switch

Under `docfed bench`, every change stalled all searches for about 1.6 s. The cluster was that of the [splits' measurements](shard-splits.md#measurements), with a usual p99 of 11 to 58 ms. Each cell is the p99 and the slowest search, in ms, from the command's start to 5 s after its end. One run each, and no request failed.

| Step | Add a view | Add an index to a view | Add a field | Add a port |
|---|--:|--:|--:|--:|
| before | 1,602, 1,735 | 1,601, 2,014 | 1,526, 1,667 | not measured |
| the next runtime keeps the connections and the statistics | 884, 980 | 963, 1,334 | 1,283, 1,420 | 416, 509 |
| and the nodes parse the proposal before its activation | 505, 667 | 294, 492 | 893, 1,228 | 162, 313 |
| and the two waits below are gone, on a new cluster with a usual p99 of 12 to 21 ms | 198, 262 | 137, 257 | 493, 578 | 138, 186 |

Connections and statistics were not measured apart. A call now carries its own version, so two runtimes can share a connection. Timestamps in the third run showed what remained. A view thread slept through its stop for up to 120 ms, and a mediator waited about 200 ms for the slowest view node. The machine's load differed between the runs, and the last also has other changes to the searches' speed, so the steps' gains are rough. The target of twice the usual p99 is still missed. An added field still reopens its source's store and each slice of a view over `*`, for about a second, while the searches fall back to those same sources. That needs a store that takes a field in place, which was not built.

## The size of the code

The source node's life cycle and definition code was to shrink, and has not. Before this design it had 2,799 lines in 12 classes, from `LogFollower` to `ViewActivation`. The packages `lifecycle` and `definition`, `SourceNode` and the three classes that apply commits have about 3,760. All the reconciling classes are deleted, but votes, proposals, learners and removed nodes are new.
