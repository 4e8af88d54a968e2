# An owner's move between two live sources of one table hides the document

This bug is open. Two live sources that partition one table have a slot each, and commit separately. An independent tester updated the partitioning column 30 times while reading the document, and got 873 answers, 15 responses of 404 and 1,074 of 502.

| Option | Why it was not taken |
|---|---|
| One capture for all sources of a database | It is the real fix, and would also let an amendment move the document. It needs a commit that advances several sources' positions under one lease, which is a new protocol |
| Refuse two live sources on one table | It would also refuse tables whose partitioning column never changes, which are correct today |

The script `owner-move-within-table-is-torn` shows it.
