# An empty replica never caught up if an amendment preceded an import

`postgres/empty-replica-never-copies`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** A source began empty, and got an amendment and then a file import. A new replica stayed `recovering` with "the database must be emptied before it can take a copy", also after that was done.

**Cause.** The replica replayed the amendment, and its database was then no longer empty.

**Fix.** Before its first commit, an empty external database looks ahead for an import that the log does not hold, and copies a replica first. That matters only for the imports of earlier releases, because the log now holds new ones.

**Test.** `AdoptionTest.emptyReplicaCopiesBeforeItReplaysAnAmendment`.

**Cost.** One more read of the log for a new replica.
