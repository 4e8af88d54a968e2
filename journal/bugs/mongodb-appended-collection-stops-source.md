# Appending an existing MongoDB collection stopped the source

`operator/mongodb-appended-collection-stops-source`

**Found by** a model tester of the operator's tools.

**How it showed.** The node exited at every start with "the collection items has 5 documents instead of 0".

**Cause.** Collections were created, checked and counted only if the database had no state record.

**Fix.** `ManagedSetup` does so for each fragment that the state lacks, and records the cluster time, up to which the write monitor ignores the owner's writes there. It also checks the documents again when a fragment gains a field.

**Test.** `OwnerDocumentTest.adoptsAppendedCollectionAndChecksAppendedField`.

**Cost.** None.
