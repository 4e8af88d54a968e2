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
