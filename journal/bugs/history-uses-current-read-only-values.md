# A history tests the row filter on the current values of read-only fields

`known/history-uses-current-read-only-values`

**Found by** a model tester of the clients area, by reading the code.

**How it shows.** Order 7 has `region = 'S'` in a read-only PostgreSQL source. Two amendments insert and delete a note in a managed source. The owner then sets the region to `N`, and an officer with the row filter `region = 'N'` gets both amendments from the history, with the deleted note. If the source is managed and an amendment sets the region, the history is empty.

**Cause.** A commit records no value of a read-only source, and that source has no past states.

**Options.** A row filter can be defined after the amendment, so an exact answer needs all read-only header values of that time. These designs were checked against the code and the manual, and the last was chosen, as a refusal:

| Design | Problem |
|---|---|
| Store the read-only header in each commit. | docfed promises never to copy or back up a read-only source, and the log is backed up and never deleted. |
| Store a hash of each field, and hide the commit if a filtered field's differs. | The hash of a field with few values is a copy. With `region IN ('N', 'S')`, a change from one to the other would hide amendments that the user could always see. |
| Hide every commit if the filter reads a read-only field. | Those users lose their histories. |

The first two also change the log's format. To cover read-only parts other than the root, they would make every amendment depend on sources that it does not read today.

**Fix.** The history of a visible document is `FORBIDDEN`, and names the field, if an owner writes a field of the row filter. An empty list would have been a silently incomplete answer. Documents in managed partitions keep their histories, and so does a filter on a field that the only owner-written partition fixes. A hidden document still gets 404.

**Test.** `ReadOnlyHeaderTest.historyIsReadableOnlyUnderARowFilterOnManagedFields`. The test that it replaces asserted that this history is returned.

The commits from before the adoption of such a part are [withheld](past-versions-ignore-policy.md).
