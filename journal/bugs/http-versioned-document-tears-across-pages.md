# A document with a version was torn across the pages of one collection

**Found by** a model tester of HTTP sources.

**How it showed.** The owner moved an amount from the first item to the last between two pages, and incremented `document_version`. A query of only the items returned amounts from both states.

**Cause.** The version was compared only for reads of several mutable record groups, as if one group were always one response.

**Fix.** `RecordLayout` names the paged collections. If documents have versions, `ProvenFetch` reads such a collection between two versions, also for a fetch of one projection and for a document's item counts and sums.

**Test.** `SeveralEndpointsTest.documentVersionProvesOneStateOfAPagedCollection`, which was seen to fail without the fix, and `documentVersionProvesTheSumOfAPagedCollection`, which was written with it.

**Cost.** Two reads of the header's endpoint for each batch of such a read.
