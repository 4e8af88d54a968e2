# A copy that followed the feed lacked items

Fixed. An independent tester found it.

**How it showed.** An owner inserted a header for an id whose items another source already had. The feed's `create` held only the header, so a copy never got the items.

**Cause.** A `create` lists its commit's rows, but a new header joins all rows of its id. The test's copy took created documents from a query, and so could not notice.

**Fix.** A `create` has `needs_reload` in a federation that can hold rows without a header, and so has an owner's `drop` in a partitioned header. The operation `reload` would have lost the user, the reason and the kind of every create at a database. Reading each document to decide would cost the feed a fetch for each create.

**Test.** `LiveFeedTest`, whose copy now builds created documents from the feed, and failed before.
