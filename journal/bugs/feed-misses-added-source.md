# The feed and alerts missed the rows of an added database

Fixed. An independent tester found it.

**How it showed.** `cluster apply` added a managed database with rows, or made a read-only one managed. Queries had those rows, but no `resynchronize` told a copy or a saved search.

**Cause.** A version of the definition counted only if it changed the schema or removed a source.

**Fix.** It also counts if the external sources, their modes or their views differ.

**Test.** `FeedContextTest`, which failed before.
