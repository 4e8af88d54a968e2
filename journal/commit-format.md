# Typed commits

## Problem

The log had two kinds of commit: an amendment of one document, and an import. An import was also a fence, an attachment or a checksum, by the prefix of its id. Each of those made every amendment in flight retry, in the whole cluster. Live sources, SQL writes and a definition in the log all need other kinds, and several documents under one number.

## Format 3

A record's body starts with a tag byte, which replaces the boolean of formats 1 and 2.

| Commit | Holds | Invalidates older writes |
|---|---|---|
| `Transaction` | row changes of one or more documents | of those documents |
| `Capture` | the same, from a [live source](live-capture.md) | see that entry |
| `Import` | a manifest for each shard | that change those shards, and all creates |
| `Fence` | shard names, or none | that change those shards, or all |
| `Baseline` | one shard's manifest | all |
| `DefinitionChange` | a version of the [definition](cluster-definition.md) | all |

- **A create conflicts with every import**, although it changes only its own shards: it has checked that no other partition holds its id.
- **A baseline conflicts with everything.** An amendment may have read a shard that it does not change, such as for an upsert that changes nothing, and its record does not name that shard. Baselines are rare, so listing the read shards in every amendment was not worth its bytes.
- **Ids.** A shard's id is its name, and a field's is its position, and neither is reused. Each document in a list of writes has a type id, which is always 0 so far. Values already have a tag byte, so new field types need no new record.
- A follower of a shard or an id range gets only its own documents of a commit. The head still has one id range for each commit, so a scattered transaction makes every view shard in its span wait for one poll.

## Earlier formats

The archive's checksums chain the encoded records, and a Raft log may hold commands that one member applied under the old release and another applies under the new one. Both must write the same bytes and reach the same decisions.

- Rewriting the archive was rejected, because nodes and backups store its checksums.
- A transaction of one document keeps the old encoding, under tag 0. So the old command for amendments needs no second form.
- The old import commands decode to `UntypedImport`, which keeps its encoding and still invalidates every write. Clients get it as a fence, a baseline or an import, from `UntypedImports`.

## Large values

An update held its row twice, before and after, so one number beside 100 KB of text added 200 KB to each member.

| change | bytes of that amendment |
|---|--:|
| before | 200,000 |
| the after-image is a difference, for rows of every size | 100,000 |
| values of 4 KiB or more in a before-image are stored once, by their SHA-256 | under 250, after the first |

Omitting unchanged values was rejected, because a history shows whole rows, and an imported row has no earlier commit. The client asks the leader which values it lacks, which costs such an amendment one more round trip, and the leader puts them back into each answer. Captures are not deduplicated, because their values must [expire](log-retention.md). Neither are the uploaded chunks of large amendments.

An ordinary amendment of 301 bytes was measured to write 4.7 KB on each member. That is about the one 4 KiB page that the sync of its Raft entry writes, so only [group commit](group-commit.md) lowers it.

## What broke

A view's slice stored each missing document under the version at which it went missing, because a commit changed one document. With several, a restart forgot all but one of them, and a search then lacked a document. The test of transactions in views found it before any release could write one. The key now includes the id.
