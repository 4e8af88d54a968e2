# After an interrupted restore, a MongoDB source was ready with no documents

`operator/interrupted-mongodb-restore`

**Found by** a model tester of the operator's tools.

**How it showed.** `restore` was interrupted while it moved 20,000 adopted rows into their collections. The node then became ready, and counted 0 documents in a complete answer.

**Cause.** The half-attached copy left a pending import position, which `Adoption` took for a finished copy.

**Fix.** The copy's log position is written to the database's journal before the attachment, and deleted with it. Whoever opens the store next, the node or a repeated `restore`, finishes the attachment. Without that record, a pending import no longer counts as a copy, so such a database of an earlier release stays `recovering`.

**Test.** `DirectoryIntegrityTest.nodeFinishesARestore...`.

**Cost.** None.
