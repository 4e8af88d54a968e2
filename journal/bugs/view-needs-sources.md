# A view that held everything still needed its sources

`views/view-needs-sources`

**Found by** a model tester of the materialized views.

**How it showed.** With the sources stopped, a view of `"*"` and `items` with `where: total >= 100` answered `SELECT * ... LIMIT 5`, but gave 503 for an `OFFSET`, a text sort key, the second page of a join with the items, a selected sum or count of items, and a document with more than 2,048 items.

**Cause.** Four paths bypassed the views. A fetch by id dropped the filter, so no filtered view qualified. It asked the sources whether ids exist. Sums for each document always went to the sources. A truncated block was fetched again from the sources. In addition, a filtered view could not tell a document without items from one that it does not copy.

**Fix.** The fetch passes its filter to the views, and checks existence there. Aggregates of items that a view holds are computed from the view's rows. A truncated block continues in the view (`CopyContinuation`), and in the sources only if the view stops covering it. A fetch of items from a filtered view also asks for an empty header block.

**Test.** `ViewOnlyTest`, and `CopyContinuationTest` for the change to the sources in the middle of a block.

**Cost.** A selected sum over items that a view holds now reads those items instead of one number from the source. Not measured.
