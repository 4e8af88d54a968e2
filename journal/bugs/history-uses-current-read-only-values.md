# A history tests the row filter on the current values of read-only fields (open)

`known/history-uses-current-read-only-values`

**Found by** a model tester of the clients area, by reading the code.

**How it shows.** Order 7 has `region = 'S'` in a read-only PostgreSQL source. Two amendments insert and delete a note in a managed source. The owner then sets the region to `N`, and an officer with the row filter `region = 'N'` gets both amendments from the history, with the deleted note. If the source is managed and an amendment sets the region, the history is empty.

**Cause.** A commit records no value of a read-only source, and that source has no past states.

**Why it is open.** A row filter can be defined after the amendment, so an exact answer needs all read-only header values of that time. These designs were checked against the code and the manual, and none was built:

| Design | Problem |
|---|---|
| Store the read-only header in each commit. | docfed promises never to copy or back up a read-only source, and the log is backed up and never deleted. |
| Store a hash of each field, and hide the commit if a filtered field's differs. | The hash of a field with few values is a copy. With `region IN ('N', 'S')`, a change from one to the other would hide amendments that the user could always see. |
| Hide every commit if the filter reads a read-only field. | Those users lose their histories, which `ReadOnlyHeaderTest.userWithARowFilterReadsTheHistory` requires. |

The first two also change the log's format. To cover read-only parts other than the root, they would make every amendment depend on sources that it does not read today.

**Test.** The script is an expected failure in `KnownIssuesTest`.
