# A forced adoption recreates deleted documents in part, stalls on them, or deletes a new one

`operator/forced-adoption-recreates-partial-document`

**Found by** a model tester of the operator area.

**How it showed.** Amend the header of order 1, and one of the 3 items of order 2. Release the PostgreSQL database, delete both orders with their items, and force the adoption. Complete answers had order 1 without items, and order 2 with one. With an unmapped `NOT NULL` column, the shard stayed `recovering` with "null value in column clerk". If docfed had dropped order 1 and the owner gave its id to a new order, the replay deleted that. The fix's test showed the partial and the deleted document on MongoDB too, and a deleted new item on both.

**Cause.** `ForcedReplay` applied an update of a missing row as an upsert, and a delete by key, whatever the row held.

**Fix.** `OwnerChanges` compares the stored rows with the document's history.

- If the root header is missing, the history only updates it, and the source holds a collection, the document is skipped. A later forced table skips it too.
- A delete is omitted if the stored row has a non-null value that none of its logged images has. For a drop, the header decides for all of the source's rows. Fields match separately, because a replay of intermediate values mixes the images.
- A drop that is followed by updates without a create concerns an earlier document, so a second forced adoption ignores it.
- Where the replay would stall, it omits the updates of missing rows, if the store then accepts the rest.

**Options, not built.** Skipping every update of a missing row would lose an amended item, which the log has whole, in a lagging copy. Comparing whole images would lose a drop after an intermediate write.

**Test.** `OwnerChangesTest`. Its cases with headers, on both stores, and the one with `NOT NULL` were seen to fail without the fix. It also repairs an older copy.

**Cost.** At a forced adoption, a fetch of each amended header, a second pass over its spooled history, and a fetch of each collection with a deleted item. Not measured.

**Limits,** by the code. The rows do not always tell an owner's change from an older copy:

- A copy that lacks an imported or adopted document with collections stays without it and its amendments.
- A copy from before the first adoption keeps a dropped document whose header then had other values.
- A new row with the values of the deleted one is deleted. So is any new row if a mapping was forced after the delete, or if the row may have moved to another partition.
- A source of only headers recreates an amended one, even if the owner deleted the items in another database too.

## A regression: `operator/forced-adoption-undoes-second-drop`

**Found by** a model tester of this fix.

**How it showed.** A table was copied. One of its orders was then dropped, imported with another value, and dropped again. After the copy's forced adoption, the order was back.

**Cause.** The history ends at the import, so the copy's row matched no image and counted as the owner's.

**Fix.** The rows of a reimported id are not compared, and its drop is always repeated.

**Test.** `OwnerChangesTest.dropsAReimportedDocumentFromAnOlderCopy`, which failed without the fix.

**Cost.** An owner's new row with such an id was deleted, so [another fix](forced-adoption-deletes-item-of-reimported-document.md) replaced this one.

## A regression: `operator/second-forced-adoption-overwrites-new-document`

**Found by** the same tester.

**How it showed.** The owner deleted an amended order, and the adoption was forced. The id was then imported or created again. A second forced adoption wrote the old amendments over the new order: its total went from 99 to 31, or it gained an old item.

**Cause.** The owner's delete is not in the log, so the two documents' histories were merged.

**Fix.** A history ends at a create that no drop precedes. After an adoption, `ReimportedIds` also ends it at a file import of any amended id.

**Test.** `OwnerChangesTest.secondAdoptionKeepsNewDocumentsWithTheIdsOfDeletedOnes`, which failed without the fix.

**Cost and limits.** The replay reads those imports, and holds a Bloom filter of about 4 MB. Generated imports needed [another fix](second-forced-adoption-overwrites-generated-document.md). A source without the header does not see the create.
