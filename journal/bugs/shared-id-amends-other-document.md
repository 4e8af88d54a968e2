# A reused id gave an officer the rows of another partition's document

**Id:** `clients/shared-id-amends-other-document`

**Found by** a model tester of the clients and connectors.

**How it showed.** Order 2 was in the managed `north`, with its note and items in a third source. The owner of the read-only `south` inserted its own order 2, and `north` was stopped. Queries of the id failed, as they should. But an officer with the row filter `region = 'S'` read the northern note and items in a preview, and overwrote the note with an amendment. With two read-only partitions, the history disclosed them too. While all partitions were up, the one that answered first decided.

**Cause.** `SourceReader` took the first header that any partition returned. Only queries compared the partitions.

**Fix.** A read-only root row counts only once the other partitions have answered. A managed partition's row takes precedence, as it does in queries, so dropping that document still repairs the overlap. Two read-only rows give `SOURCE_ERROR`, unless the user's row filter hides both, which reads as an absent id.

**Test.** `SharedHeaderTest`, whose three tests were seen to fail without the fix. One of them passed at first, because the coordinator had cached the holder of the document that it had created.

**Cost.** If the header has several partitions, amendments, previews and row-filtered histories of a read-only header need all of them, and take one more round trip. Managed headers are unaffected. Speed was not measured.
