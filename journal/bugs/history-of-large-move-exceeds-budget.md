# The history of a move of large items exceeded the memory limit

`core/history-of-large-move-exceeds-budget`

**Found by** a model tester of the core.

**How it showed.** On a mediator with a heap of 512 MiB, an amendment moved a document with 100 items of 1 MiB to another partition. Every history page with that amendment then got 413, even with `max_changes=1`.

**Cause.** `ChangeSorter` brings the two halves of each moved row together by an external sort. Its merge holds a row and two buffers for each run of 4 MiB. With rows of 1 MiB, that reserved twice the document's size.

**Fix.** A row above 16 KiB goes to a file of its own, and its run holds only its key and offset. Runs are cut by heap size. Merging in several passes was rejected: it rewrites every row in each pass, and still holds several rows for each level.

**Test.** `ChangeSorterTest.sortsRowsOfAnySizeInBoundedMemory`. `AmendmentResourcesTest.historyAndPreviewReserveLargeRows` expected 413 for twelve inserted rows of 1 MB with a request limit of 8 MiB, which now suffices. It expects the same refusal for an update of those rows.

**Cost.** One random read for each large row. Memory still grows with the number of runs if the keys themselves are that large.
