# A later page of items needed the header's source

Fixed.

**Found by** a model tester of queries.

**How it showed.** With one port down, one large page of `SELECT ... FROM line_items` was complete with 118 rows. In pages of 10 it failed, or had 114 rows with `allow_partial`.

**Cause.** A page that began within a document fetched that document by its id, which asks the header's source whether it exists. The scan does not.

**Fix.** The document is resumed by a scan that is restricted to its id, as it already was for read-only sources.

**Test.** `PartialPagesTest.pageThatEndsWithinADocumentOfItemsNeedsNoHeaderSource` failed without the fix.

**Cost.** Such a page searches for the one id before it fetches. That was not timed.
