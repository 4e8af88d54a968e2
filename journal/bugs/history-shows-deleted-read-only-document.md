# A create exposed the history of a hidden document that had its id

`clients/history-shows-deleted-read-only-document`

**Found by** a model tester of the clients area.

**How it showed.** Order 7 had its header in the read-only partition `south`, and amendments of its notes in a managed source. The notes were deleted, and the owner deleted the header. An officer with the row filter `region = 'N'` created order 7. Its history then showed that officer the rows, users and reasons of the southern order's amendments, also with `before` set to the create's version.

**Cause.** `ChangeReport.VisibleHistory` restores earlier headers by undoing commits, and kept a later value wherever a commit supplied none. Unit tests showed the same leak in four more cases:

- the id was imported instead of created;
- a dropped document had no row in the source of the filtered field, and the next one had;
- a document with a read-only root got its first row in that source;
- `before` skipped the move of a document whose root had become managed.

**Fix.** Undoing a create makes the filter's fields unknown, and a commit is hidden while one is. So does a root whose `_version` exceeds the number of a commit from a read-only time, which is how an import shows. A part without a row has null values. `before` skips the later commits only if the next one holds the whole header.

**Rejected.** Hiding every commit without a root while the header is managed would hide the history of a document whose source became managed.

**Test.** `ReusedIdHistoryTest` and `AbsentHeaderPartHistoryTest`. Five of their six tests failed before the fix, and the sixth covers the rejected option.

**Cost.** Only for users with a row filter. With one header part, a page with `before` makes one more call to the log, and for a read-only header it undoes all later commits, as it always did with several parts. A forced adoption also raises `_version`, so it hides the amendments that were made just before it while the root was read-only.
