# One large amendment put every holder of a view in a crash loop

`views/view-gap-exhausts-heap`

**Found by** a model tester of the views.

**How it showed.** An officer created a document of 30,000 items with 10,000 characters each, or changed 100 items of an imported one of 240 MB. It committed. Each mediator with a heap of 256 MiB whose view held the items then exited with `OutOfMemoryError`, and again at every start, because the open gap is stored with the slice.

**Cause.** Filling a gap, and deleting a document from a slice, put all its rows on the heap and limited only their count.

**Fix.** `RowBudget` counts rows and bytes in both places. A document above an eighth of the heap discards its slice, as one with too many rows did, and the rebuild streams it. The responses for a batch of gaps and each write to the slice are limited in bytes too.

**Test.** `ViewMaintenanceTest.documentWithLongValuesEntersAndLeavesByARebuild`.

**Cost.** Searches read the slice's range from the sources until it is rebuilt. That now also happens for a document whose decoded rows take between an eighth of the heap and all of it.
