# Reads at a snapshot before a large drop made the source exit

`core/before-images-exhaust-source-heap`

**Found by** a model tester of the core area.

**How it showed.** A document with 2,000 items of 50 KB was dropped. Sixteen clients then fetched a page at an earlier snapshot, with one item of each document. The embedded source, with a heap of 512 MiB, exited with `OutOfMemoryError`, and all got 503. A single reader needed quadratic time.

**Cause.** `PatchedRows` bounded a window's before-images by their count, 8,192, so each read held the whole document. `KeySpan` summarized only changes of at least 64 rows in one fragment. A part of 256 KiB with large items has fewer, and a small amendment also changes the header, so every window decoded every revision.

**Fix.** Every store and the slices of views share this code.

- A window holds at most 4 MiB of before-images by their estimated heap size, or a single larger one. It retains neither after-images nor rows that fail the filter.
- A change with 64 rows or an estimated 4 KiB of items has a key span for each of its fragments.
- A window decodes revisions in the order of their lowest keys, and the oldest revision of a key takes precedence. In commit order, a document that was deleted from its end would be decoded whole for each of the now smaller windows.

Seconds to read that document whole at the earlier snapshot, one run each on four shared cores:

| Later change | Before the fix | After |
|---|---|---|
| None | 1.1 | 1.5 |
| Drop | 12.8 | 1.4 |
| Every seventh item deleted | 1.6 | 0.8 |
| All items shortened by 20 amendments | 11.6 | 1.0 |
| One amendment deletes each item, the last item first | 16.7 | 1.1 |

After the fix, the 16 clients got right answers in each case.

**Test.** `LargeBeforeImagesTest.droppedDocumentIsReadInBoundedWindowsAndLinearTime` counts windows and journal reads, and failed before the fix. `everySnapshotMatchesTheModelWithRandomRowSizes` compares every snapshot with a sorted map. It passed with 60 seeds, of which the suite keeps 4, and fails if the precedence of older revisions is removed.

**Cost.** No format changes. More revisions keep key spans on the heap; that was not measured. Each window still decodes every revision without spans, and windows of items above an estimated 512 bytes are now smaller. Those revisions are small amendments, a staged part of a drop that has rows of several fragments, and parts with few rows that an earlier version staged. So counting the items that thousands of small amendments deleted can take up to eight times as many windows.
