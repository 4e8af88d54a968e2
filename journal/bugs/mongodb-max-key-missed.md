# A MongoDB first load missed the document whose _id is MaxKey

**Found by** a model tester of connectors.

**How it showed.** A complete answer counted 10,499 of 10,500 documents.

**Cause.** An index range with a lower bound and no upper one ends before MaxKey, so only a collection of one range included that document.

**Fix.** The last range ends with a lookup of that `_id`.

**Test.** `MaxKeyScanTest`. It failed without the fix.
