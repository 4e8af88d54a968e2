# A move between two managed databases destroyed unmapped data

**Found by** a model tester on legacy tables.

**How it showed.** An amendment changed a document's port. The old port's database lost two unmapped columns and, by `ON DELETE CASCADE`, the rows of an attachments table. The preview and the history showed only the port. Moving the document back restored nothing.

**Cause.** A move is a delete at one source and an insert at another, and the commit holds only mapped fields. The same held for an item that moves between the partitions of a collection, and for MongoDB's unmapped properties.

**Fix.** `UnmappedDataCheck` asks the source before anything is prepared, and refuses the move. Previews list the same findings for deletes, drops and updates. See [the design](../unmapped-data.md).

**Test.** `UnmappedDataTest`, whose first 17 cases all failed without the fix.
