# Recovering from the databases after the loss of the commit log

## The problem

docfed's disks are lost, and the managed databases are intact. They are newer than any backup. `restore --all --except` reported success, and their nodes stayed `recovering`, because the restored log lacked their position. The only procedure that kept them, a forced adoption, replayed the backup's amendments over them: an order that was `RELEASED` with one payment became `HELD` with one payment.

Keeping a database is a rebaseline. The hard part is to know, without the log, that the databases hold whole commits. Each applies its part of a commit on its own, after the acknowledgement, and an operator may also supply an older dump of one.

## Invariants

1. Without `--accept-doubts`, every commit is at all of its shards or at none once the cluster is ready.
2. The owners' rows are not written, unless a database is empty and is filled from the backup.
3. No version or snapshot of the lost history is accepted afterwards.
4. A refusal fills no directory. The command succeeds only when the nodes are ready.

## Options for the proof

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Result |
|---|---|
| Equal positions | A shard's position is its own last commit, so positions nearly always differ. The command would always ask, and operators would always accept. |
| No header version above the other shard's position | Sound, but every amendment of a header alone is a doubt, and drops leave no version. |
| No undecided intent | Precise for a crash. It misses an older dump and an embedded source from the backup, which never saw the intent. |
| A vector of all shards' last commits in the position record | Precise, but each write stores a record that grows with the cluster. |
| **For each pair of shards, the last commit that changed both** | Chosen. A shard applies in order, so equal records prove equal shared commits. The records hold the log's chained checksum, so equal numbers of two histories differ. |

The log sends a follower the names of a commit's other shards, and an external store puts one journal record for each, in the statement that already writes its position. Embedded stores keep none, because they are lost with the log. The cost for an amendment was not measured.

Records begin at a copy, a baseline or the upgrade, and the store notes that position. A pair without a record agrees only if the other shard has reached it. That can be a false doubt, until their next shared commit or the next backup.

Two further doubts need no pair. An undecided intent may be an acknowledged amendment that no shard has applied. And a database that is more than 2^36 commits ahead of the backup comes from another restore, so it need not contain the backup's commits.

## States

| State | On disk | Next |
|---|---|---|
| Lost | no log directory | compare; refuse or fill |
| Filling | `restoring` in each filled directory, so no node starts | repeat from the comparison |
| Filled | `recovery-step` in each node's directory | start the log, and rebaseline each newer database |
| Rebaselined | that node's step is `START` | start all, wait until ready, delete the steps |

Without a backup, the new log starts with an open gap, like a restored one. A log that began at 1 would reach the lost versions again.

## Tests

`AgreementCheck` does no I/O. `AgreementCheckTest` runs it on 40,000 seeded losses, with old dumps, lost stores and records that began at a copy. With complete records it doubts exactly the torn ones, and otherwise at least those. Ignoring where the records began, as an injected defect, is found. `RecoveryTest` runs the command on PostgreSQL and MongoDB.

A script killed all nodes under eight concurrent writers, four times. Three runs had doubts, of which one had two torn documents and one had two lost amendments. The report named all four documents, among at most eight. The fourth run had stopped its writers first, and had no doubt. No table changed.

A model tester then found three mistakes of the first version. It overwrote an embedded store that had survived with later commits. It compared only the shards of the federation file, which may be the backup's. And a run that continued an interrupted one ignored `--from`. Each is now a refusal. In a second pass, the backup's mapping read a database that a later rebaseline had given another unit, a hundred times too large. The mapping that a database records is now compared too.

## Amendment ids

A kept amendment [read as aborted](bugs/recovered-amendment-reads-aborted.md), and its resend committed again.

| Option | Result |
|---|---|
| Answer `unknown` for every id that the log lacks | It cannot tell a resend from a new amendment, and no poll would be final again. |
| Ids only in the header's database | Half the records. The header may be embedded or read-only, and then the other databases' parts would be applied twice. |
| A table of recovered ids in the log | Every reader of an amendment expects its commit. |
| **Ids in every changed database, and one commit without changes for each lost id** | Chosen. Status, resends and history need no new code. The rebaseline commits them before its baseline, so the shard accepts no resend until then. |

The record joins the statement that writes the position. It survives a rebaseline, so that a second recovery still has it. A copy begins without records, and the survey reports that range as a doubt.

## Live sources

The survey [skipped them](bugs/recovery-ignores-live-databases.md). A live database cannot keep shared commits: it writes before the commit has a number, and commits different documents in any order.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What it records | for each amendment one row of its ledger, in the same statement as the attempt's entry: id, body hash, user, document, and all changed sources. A managed database's id record gained those sources | The watermark alone has a number but no ids, and says nothing about the other sources. A second table needs another grant |
| The proof | every recorded amendment that involves a live source, and that the backup lacks, is at all of its sources | Comparing the last shared amendment: a dump can hold a later one without an earlier one that was still prepared |
| A prepared transaction | committed if another source holds its amendment. An attempt's id begins with a hash of its first amendment's id, because its rows cannot be read | The attempt's id in the managed database's record needs a change of every commit's format |
| One that no source proves | the operator passes `--undecided` | Either default loses something: a rollback an acknowledged amendment, a commit the rows of an aborted drop |
| A document that has moved from a mirror to a managed partition | a node that waits because of an id conflict tells capture which ids it has, so the mirror can catch up first | Skipping mirrors in the node's check would admit real duplicates |
| When a record is deleted | once the newest backup has its amendment, and `history_retention` has passed. The same transaction stores the last such commit in the ledger, so a recovery from an older backup reports a doubt instead of missing parts | By age alone, a cluster without a recent backup could not recover. By the record's own number, which is that of a read, an amendment in progress during the backup would lose its record, so the log is asked for each commit |
| When users are admitted | after the mirrors stream | Until then a mirror has the backup's state beside newer databases |

After `restore --all`, `--keep-newer` at first did not commit the ids, because a client may already have been told that they are aborted. That left [a wrong answer](bugs/kept-live-amendment-reads-aborted.md) for ever, so it now does.

`LiveAgreementCheckTest` runs the comparison on 2,000 seeded losses. The record's cost for an amendment was not measured.

## Not done

- A managed database's ids are never deleted.
- The survey keeps the live amendments that the backup lacks in memory.
- An intent holds its whole change, so a commit that one shard has applied could be completed at the others. The intent does not say which commit it belongs to, and an aborted attempt looks the same.
- Replicas share one URL, so one machine cannot compare them. The first replica's database is kept, and that is reported as a doubt.
