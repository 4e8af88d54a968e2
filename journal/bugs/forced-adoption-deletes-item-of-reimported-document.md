# A forced adoption deletes the owner's new item in a reimported document

`operator/forced-adoption-deletes-item-of-reimported-document`

**Found by** a model tester of the operator area.

**How it showed.** Import order 1, drop it, import it again, and delete its item 2 by an amendment. Release the PostgreSQL database, let the owner insert an item 2 with other values, and force the adoption. The owner's row was deleted from its table. With one import, it stayed.

**Cause.** A regression of 86622faf. The history of a reimported id ended at the import, so an older copy's row matched none of its images. That commit therefore compared no row of such an id, and repeated every delete.

**Fix.** `ForcedReplay` reads the id's whole history. The changes of earlier documents go to a second spool of `MergedHistory`, and are never applied. `OwnerChanges` compares a stored row with the images in both spools. So an owner's new document under a reimported and dropped id stays too.

**Option, not built.** Exempting only the header from the comparison would keep the item, but still delete that document.

**Test.** `OwnerChangesTest.distinguishesOwnerRowsFromAnOlderCopyOfReimportedDocuments`, which failed without the fix. `dropsAReimportedDocumentFromAnOlderCopy`, the test of 86622faf, is unchanged and passes.

**Cost.** For each reused id that is amended again, the replay reads the earlier amendments and writes a second temporary file. Not measured.

**Limit,** by the code. If a mapping was forced between the two drops, a copy of the first document may match no image, and then stays.
