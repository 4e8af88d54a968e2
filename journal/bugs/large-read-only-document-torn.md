# A read-only document above 16 MiB mixed two states

`known/large-read-only-document-torn`

**Found by** a model tester of the known issues.

**How it showed.** A read-only PostgreSQL source held a document of 40 MB. Its owner updated the header and all items in one transaction while a client read it. The complete answer had the old header, 84,776 old items and 115,224 new ones.

**Cause.** The rest of a document was streamed by further subqueries, each a transaction. A filter that the source does not accept streamed items in the same way, from the 2,049th on.

**Fix.** `Subquery.FetchChunk` reads the whole document in one transaction, and returns 16 MiB of it with a hash of all. The mediator joins chunks with equal hashes, starts again if they differ, and fails after three attempts. A spool at the source node, as the report proposed, would tie the read to one replica.

**Test.** `LargeReadOnlyDocumentTest`.

**Cost.** The source reads such a document once for each 16 MiB, and one at a time. It must fit an eighth of the source node's heap and the request's memory at the mediator, or the read fails with `LIMIT_EXCEEDED`. Any size was streamed before.
