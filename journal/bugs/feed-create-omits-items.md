# A copy that followed the feed lacked items

Fixed. An independent tester found it.

**How it showed.** An owner inserted a header for an id whose items another source already had. The feed's `create` held only the header, so a copy never got the items.

**Cause.** A `create` lists its commit's rows, but a new header joins all rows of its id. The test's copy took created documents from a query, and so could not notice.

**Fix.** A `create` has `needs_reload` in a federation that can hold rows without a header, and so has an owner's `drop` in a partitioned header. An owner's create is listed as `reload` there, because a reader that was written for 0.3.0 ignores the flag. An amendment keeps `create`, with its user and reason. Reading each document to decide would cost the feed a fetch for each create.

**Test.** `LiveFeedTest`, whose copy now builds created documents from the feed, and failed before.
