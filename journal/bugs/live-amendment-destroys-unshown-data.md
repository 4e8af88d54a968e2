# An amendment of a live source destroyed data that its preview did not show

Fixed.

**How it showed.** A model tester amended legacy tables with cascades and triggers. Each amendment returned 200.

| Amendment | Lost without notice |
|---|---|
| A move or a drop | Rows of a mapped table that the view does not select, or that another source maps |
| A move or a delete of one item | The items that a cascade deletes with it, and their unmapped columns |
| A move | An attachment that the owner committed after the check |
| A move | A value that the new table's trigger replaces. The preview showed the old one |
| An insert of an item | Unmapped values of the header and of other items, which its trigger replaces |

A create or a move also left the table's sequence behind, so the owner's next insert failed.

**Cause.** Live sources reused the check of managed ones, which relies on their row trigger to refuse every effect on mapped rows. Live tables have no such trigger. Their transaction accepted any effect on rows with the document's id, the preview discarded those effects, and the write did not observe a move's deletes.

**Fix.** [The same rules](../unmapped-data.md#live-sources) hold for both.

**Test.** `LiveUnmappedDataTest`. All 11 cases failed before the fix.
