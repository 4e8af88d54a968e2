# A past document lacked the rows of a mirror that was being loaded

Fixed. An independent tester found it.

**How it showed.** A live source lost every replica, and an officer amended a managed header before the new load had ended. As of that snapshot, the document had no items, and a saved search for empty documents got a false alert.

**Cause.** Only the rewinding of an expired snapshot asked which mirrors were loaded. A retained snapshot was read without any check of live sources.

**Fix.** On both paths, a document that such a source may hold is unknown. That gives 410, and `resynchronize` in alerts and the feed.

**Test.** `LiveFeedTest.invalidRowMakesItsDocumentUnknownInsteadOfChangingItsMatch`, which failed before.
