# An import lost the items of an id that had only dropped rows

Fixed.

**Found by** a model tester of edits.

**How it showed.** A document's only rows at an embedded source were of a field or collection that was then dropped. The document was dropped too, and imported again with items. The import succeeded, and answers had no items.

**Cause.** The segment keeps such a document until a merge, and a drop sends the source no change for it. Attaching an import kept the stored document of each common id.

**Fix.** `StateHolder.attach` shadows a stored document without a visible value. Failing instead would stop every replica, because it follows the commit. A node that has met the bug gets the items back if it is emptied and the commit log holds the import. Otherwise they must be inserted again.

**Test.** `DroppedDataTest.importReplacesADocumentThatHasOnlyDroppedRows`.
