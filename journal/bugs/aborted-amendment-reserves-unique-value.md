# A refused amendment kept its values from other documents

`known/aborted-amendment-reserves-unique-value`, `known/exclusion-constraint-refuses-large-amendment`. Found by model testers who checked the known issues.

**How it showed.** One PostgreSQL source accepted a unique value, and another refused the amendment. Other documents then got 400 for that value, for at least 10 minutes. Under an exclusion constraint, an amendment of 10,000 distinct items conflicted with its own chunks, and then blocked every write to the table.

**Cause.** Nothing tells a source of an abort, and a reservation lasted until the horizon. All values of an exclusion constraint count as one, and each row was a separate holder.

**Fix.** Reservations belong to a document, and never conflict within it; the chunks of an amendment are tried together. A prepare or an import that meets a reservation waits for its holder. If that is still undecided after 3 s, the node commits a fence, which ends the reservation and also covers a mediator's crash. The write then gets the database's own answer, or an amendment gets 429 after 7 s. `OwnerRowsTest` asserted the old refusal, and now asserts the fence.

**Test.** `AbortedWriteTest.exclusionConstraintRefusesOnlyRealConflicts`, `OwnerRowsTest.commitsOneOfTheAmendmentsThatWriteTheSameUniqueValue`.

**Cost.** The first write that needs an abandoned value waits for a few seconds. Writes under one exclusion constraint commit one at a time.
