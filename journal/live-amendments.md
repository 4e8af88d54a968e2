# Amending a live source

## The problem

An officer's amendment must commit in all of its sources or in none, while the owners of live sources keep writing the same rows. The mirror lags behind the database, so an amendment that is computed from it, and written back later, overwrites the owner's updates. A prototype of that lost 281 updates in 4,396.

## Invariants

L1 to L7 of [capture](live-capture.md) hold. These give L1 to L3 for amendments:

- **A1** An amendment is computed from rows that it has locked in the database. The locks last until its transaction there has ended.
- **A2** An *attempt* commits in the log only after each of its live sources has *released* it: its transaction is prepared, the log has passed a later barrier, and the mirror has the locked rows.
- **A3** From its release until its *echo* (its own commit in the stream) or its abort, an attempt is in the source's checkpoint.
- **A4** A prepared transaction commits only if the log names its attempt. It is rolled back only if it was never released, or after the log has aborted the attempt.
- **A5** Capture commits no batch that an attempt in the checkpoint could contradict.

## Steps

1. The mediator reads the header at a snapshot, which tells it the sources.
2. **Lock.** Each live source's capture node begins a transaction, takes an advisory lock on the document, and locks and returns the named rows, or all for a move or a drop. The advisory lock covers an earlier attempt's prepared inserts, which row locks miss.
3. The mediator validates and computes from those rows.
4. **Prepare.** The node writes only the changed columns, reads the rows back, emits a message with the attempt's id, and runs `PREPARE TRANSACTION`.
5. **Release.** Capture emits a barrier, and commits its batch at once, with the attempt in the checkpoint. The node compares the mirror with the locked rows, and returns the stored values.
6. The log commits the batch under the attempt's id too. The mediator acknowledges, and tells the nodes, which run `COMMIT PREPARED`.
7. The echo is an ordinary transaction for capture. The mirror already has its rows, so the comparison finds no difference.

```
 LOCKED ──> PREPARED ──> RELEASED ──> COMMITTED ──> FINISHED ──> (echo: forgotten)
   │ 2 s       │            │ 5 s, a new session, or an echo:         │ a barrier without
   v           v            v abortUnlessCommitted(attempt)           v the echo
 rollback   rollback     rollback, or COMMITTED                  resynchronization
```

Earlier writers of a locked row precede the barrier, and later ones wait until after the log's commit. That is L2. The next attempt's barrier follows this one's echo, so an echo never meets a later amendment in the mirror.

**A5** holds a batch back in three cases, until the echo or the abort. A document that was read again has the values from before a prepared transaction. A row that an owner inserts into a document that is being moved or dropped would be left without its header. And a change of a locked row means that the prepared transaction has been lost.

**In doubt.** A new session first decides every attempt of the checkpoint and every prepared transaction through the log, which also fences the old session. Every replica of the first shard polls `pg_prepared_xacts`, because a late prepare of a paused node would block the creation of a slot.

**An operator's interference,** a failover and a restore make the database and the log disagree. See [divergence](live-divergence.md).

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| What to compute from | the locked rows | Comparing the mirror's rows at the write had a p99 of 157 to 244 ms in the prototype, against 62 to 71 ms, and a move of a busy document would never succeed |
| Where awaited attempts are kept | in capture's checkpoint, which the release writes anyway | A list in the log's state, with a generation to fence old holders, is a second compare-and-set. The ledger shows only what has committed |
| The echo | compared like any transaction | Skipping it needs its own verification, and a wait for the mirror |
| Who emits the barrier | the capture thread, once for all who wait | Each prepare's connection: that saves about a millisecond while capture is idle, but costs a commit for each attempt |
| Triggers that write other mapped rows | the session's row counters reveal them. The write is then repeated row by row with the document locked whole, and the changes join the amendment | Refusing all would exclude a trigger that maintains a header's total. Capturing them later would tear the database's transaction |
| Triggers that write other documents | refused | Finding those rows needs a scan of the table. A row that one statement writes twice looks the same, and is refused too |
| A refusal for an absent or existing document | a barrier at the live partitions, and one more try | Refusing from the mirror fails an officer who amends what the owner has just inserted |
| A barrier at a source that the amendment does not write | passes without a commit if the batch has no row of the document, and the lease is under 2 s old | A commit for each made 15 creates a second cost 450 commits |
| Size | 10,000 rows and 2 MB of live sources | Chunks would hold the owner's locks for their upload |

## Checks

`CaptureSimulation` also runs the real registry, resolver and locked documents against attempts that update, move and create. Mediators die between any two calls, commits are lost, repeated and delayed, sessions end, two nodes compete, and an operator commits or rolls back prepared transactions. After every commit the mirror must equal the database at the logged position, plus the committed attempts without an echo. At the end nothing is prepared, and the database has every committed attempt. It detects two injected defects: no row locks, and a commit before the release.

`docfed verify` ran once for 75 s against four live sources on separate processes. It paused three source nodes and the mediator for 5 to 7 s each, and killed a source node, a log member and the mediator. It found no violation among 15,284 owners' transactions, 674 amendments and 1,510 complete answers, and no prepared transaction was left. Its owners and officers write different fields of the same rows, so a write from a stale row changes a sum.

## What went wrong

- Seed 175 of the simulation moved a document after its owner had inserted an *invalid* item between the lock and the barrier. The mirror lacks such a row, so it equalled the locked rows. The release now checks the invalid rows too.
- In seed 252 an owner's change of a locked row was logged between the release and the amendment's commit, whose before-image was then wrong. Only a lost prepared transaction allows that. The first design had held batches back only for moves and drops.
- Seed 349 inserted an item without a header between a move's lock and its barrier. The mirror withheld it, the move added the header, and the item stayed missing. The session now watches the stream for such rows from before the lock.
- `verify` found that DDL on a live table refused an amendment as invalid. PostgreSQL reports an outdated cached plan with the same state as a `NOTIFY` before a prepare.
