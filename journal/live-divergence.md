# When a live database and the log disagree

## The problem

A database can lose commits: by a failover to an asynchronous standby, a restore, or a manual `ROLLBACK PREPARED`. The mirror followed it, so an acknowledged amendment [lost its live part](bugs/live-failover-loses-amendment.md). A restore of the cluster, or a manual `COMMIT PREPARED`, tears an amendment the other way. Values cannot tell a loss from an owner who has undone the change.

## Invariants

- **D1** A mirror never lacks a committed amendment, unless an operator has discarded it, or the owner has overwritten it in a database that held it.
- **D2** A mirror never has a part of an amendment that the log lacks, unless an operator has accepted it.
- **D3** An amendment is written at most once in each history of the database. [Only an operator](bugs/live-amendment-rewritten-by-guess.md) writes it again.

## The two records

The **log** lists, permanently and by source, each attempt that has changed a live source.

The **ledger** is a table in the owner's database. An attempt inserts its id in its prepared transaction, so the table loses exactly the attempts that the database loses. One row for each cluster is the **watermark**: the database has every attempt up to that one. Every 10 s, one transaction deletes the entries of the longest prefix of the log's list that is present, and moves the watermark. It commits only if all those rows and the old watermark exist.

A comparison reads the ledger, and then the log's list from the watermark on.

| Finding | Meaning | Action |
|---|---|---|
| An attempt without an entry | lost | diverged |
| An entry or a watermark that the log lacks | newer | diverged |
| A lost attempt, and no watermark of this history of the log | unproven | diverged. Only `reconcile` creates the ledger then |
| A recent attempt whose rows a truncated or replaced table lacks | [reverted](bugs/live-table-restored-before-ledger.md) | diverged |
| A prepared transaction of another history | [inherited](bugs/restored-log-rolls-back-amendments.md) | committed if the log has it, else diverged |

The same table has [records](recovery-from-databases.md#live-sources) for a recovery, which a comparison does not read.

## States

```
 new session ──> resolve prepared ──> compare ──> agree ──> open the stream ──> compare on its server ──> scan or stream
      ^           transactions          │                                       and before each commit         │
      │                        lost     v                                                                      │
      ├──────────── every 2 s ─────── DIVERGED                                                                 │
      └──────── no echo by the next barrier, an aborted attempt's echo, a missing ledger, any failure ─────────┘
```

- A session compares before it commits anything. Its lease and the resolution of the earlier attempts make the log's list final.
- A scan's rows come from the stream's server, which may not be the writer's. So the comparison is repeated there, after the slot exists.
- While a stream continues, every attempt up to its position has had its echo, and the later ones are in the checkpoint. A new session holds its first batch until those have echoed: an owner's change of a rolled-back row would carry the old values of the amendment's fields.
- A divergence marks the checkpoint as outdated. A stream has the loss and the repair as separate transactions, so the next holder must scan.
- The node keeps no state. Writing again is an ordinary transaction that also inserts the attempt's entry and rewrites the watermark unchanged. The primary key and that compare-and-set make a paused or deposed node harmless. `--discard` only inserts the entry, and `--keep-newer` deletes entries. A later restore brings the question back, as it should.
- A document's lost amendments are written in commit order, and those after an undecided one wait.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| What bounds the table | a watermark | Deleting by age: a restore from an older backup would look complete |
| Where the log's list is | an index that the commit writes | Scanning the shard's commits: a day has 1.7 million captures of each source, and they expire |
| Who writes a lost amendment | an operator | Writing it if the changed fields have their before-images, as 0.3.0 did: those may belong to a reused id or an unfinished restore |
| Triggers | they run again, and a second write restores the logged values | Without it, a trigger that adds to a header's total adds twice, because the logged change includes its effect |
| What a diverged source serves | its last mirror, within `max_staleness` | Following the database except for the disputed documents would keep searches running, but a snapshot would no longer be a prefix of the owner's transactions |

## Checks

`CaptureSimulation` runs the real comparison and rewriting under restores, dropped ledgers, manual commits and rollbacks, with an operator who decides at random. It used to skip its comparison of the mirror after such a fault, and no longer does. It also checks D1 to D3 after every commit, and detects a ledger that survives a restore. `LiveDivergenceTest` promotes a real standby, restores a copy of the server's files, and restores the cluster.
