# A create exposed a document that was dropped before the row filter's source existed

`clients/history-shows-dropped-document`

**Found by** a model tester of the clients area.

**How it showed.** Order 7 was created and dropped, and an edit then appended `region` in a new source. An officer with the row filter `region = 'N'` created order 7. Its history showed the old document's create and drop, with its values.

**Cause.** The old commits had no row of that source, so they were tested on the new document's region.

**Fix and cost.** Those of [the read-only case](history-shows-deleted-read-only-document.md): the fields that a drop does not hold count as null.

**Test.** `AbsentHeaderPartHistoryTest.createDoesNotExposeADroppedDocument`, which failed before that fix.
