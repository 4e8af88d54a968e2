# Amendments are replayed into a released database

Fixed.

**Found by** a model tester of the rebaseline.

**How it showed.** An amendment drops a document. The database is released, and its owner enters the document again, with a row in a table that cascades. The node starts, finds the rows that it once adopted, and replays the drop, which deletes both rows. The same followed a `rebaseline --discard` that was killed after its reset of the side tables.

**Cause.** Equal values were taken as proof that a database without side tables is an older copy. The design of the rebaseline had accepted that for an interrupted run, as "nothing has taken effect".

**Fix.** `ReplayGuard` refuses a database with rows and no record of their adoption if an amendment would be replayed into it. A reset leaves a journal record, and that database continues only from a later baseline.

**Second fix.** A replica that has never been ready may join with a copy of the adopted rows. Earlier releases recorded no such readiness, so a replica's database that was released before the upgrade looked the same. The log now holds the commit at which those records began, and no amendment up to it is replayed into rows without side tables.

**Test.** `RebaselineTest.replaysNothingIntoAReleasedDatabaseWithTheAdoptedRows`, and `RebaselineReplicaTest.replaysNothingIntoADatabaseThatWasReleasedBeforeTheUpgrade`.
