# An import paused all amendments of a PostgreSQL source

`known/import-pauses-postgresql-amendments`. **Remainder:** [`known/import-delays-ids-within-its-bounds`](import-delays-ids-within-its-bounds.md).

**Found by** a model tester of the known defects.

**How it showed.** During an import of 80,000 documents of 20 items, an amendment of another document took 7.1 s. A large amendment's commit had the same effect.

**Cause.** A prepare waited until the shard had applied its snapshot's last commit. It also needed the only writing session, which attaches an import in one transaction.

**Fix.** Commits are applied as before, in order and by that session. While a large one is applied, prepares use pooled connections (`ConcurrentTrialStore`).

- The trial first repeats the document's own pending changes, which `LogPrefetcher` has read ahead.
- It can only accept, and only a change that involves no trigger and no constraint value. No other document's commit can alter that result. Any other change waits, and gets the usual trial.
- A document that a pending import or large amendment can change waits too.
- `LargeCommitGate` keeps each batch of prepares wholly inside or outside the large commit. Without it, a prepare that had read an earlier snapshot would block the thread of all others.
- Prepares wait again once the pending commits reach a quarter of their limits, because reads need the rest.

**Options not taken.** An attachment in batches, or on a second connection, would change the one transaction on which recovery relies. Inserting the rows before the commit would hold the owner's locks for as long as an importer pauses, and the versions could not be written until the commit.

**Attempt that failed.** The first version still took 2.1 to 3.7 s on a table of one row: its plans scanned the import's uncommitted rows. These trials now disable sequential scans.

**Test.** `PendingCommitTest.preparesOtherDocumentsAfterTheirPendingChanges` and `dependentChangeIsTriedAgainAfterTheLargeCommit`, seen to fail without the fix, and `TrialTest.triesAndSavesIndependentChangesWhileAnImportIsAttached`.

**Measured** with the bug's script on four cores of a shared machine: the slowest amendment took 0.1 s in each of three runs. Eight clients also amended tables with a check and a unique index beside an import and a large create, once with a kill of the node during the attachment. Every read matched their own records.

**Cost.** No format changes. A trial takes longer with each pending change of its document. After the large commit, prepares wait until the commits that were accepted meanwhile are applied.
