# A create mixed its rows with stored ones, or deleted them

`postgres/orphan-item-joins-create`, `mongo-http/mongodb-create-over-hidden-rows`. Found by model testers of the PostgreSQL and MongoDB areas.

**How it showed.** An adopted database had an item without a header. A `create` of that id with other items committed, and the document had an item that nobody had sent. If MongoDB had a document of that id outside the source's view, the create deleted it, with its unmapped properties.

**Cause.** `create` checked only for a header, through the views, and computed its changes from an empty document.

**Fix.** `OrphanRowCheck` reads the id's stored rows in the sources that the create concerns. It answers 409 if the create supplies items of a collection that has rows, if a partition that will not hold the document has rows, if a row is outside its view, if a stored part of the header has other values, or if the user has a row filter and any row exists. Otherwise the header joins the rows. A `set` that moves a document into an external partition is checked too. MongoDB's trial refuses an insert over an item outside its view (`UnselectedRows`), and a backup reports such rows as unmapped data. Switching off `UnusedIds` for these federations was tried first, and was needless: that path runs the same check.

**Test.** `OrphanRowsWriteTest`, `OrphanRowCheckTest`, and MongoDB's `HiddenRowsTest`.

**Cost.** With an external or removed source, a create or a move takes one more round of calls. A create then needs every partition of each collection that it supplies. Not measured.
