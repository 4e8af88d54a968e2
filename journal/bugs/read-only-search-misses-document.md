# A read-only search missed a document that matched in every state

`mongo-http/known-k4-missed-document`

**Found by** a model tester of MongoDB and HTTP.

**How it showed.** An owner flipped documents between two states that both satisfy `status = 'HELD' OR risk > 50`, and complete answers lacked some. Pages of `ORDER BY risk` lacked documents too.

**Cause.** Each operand of a disjunction, including the two ranges of `<>`, was a subquery with its own snapshot. So is each page.

**Fix.** `ReadOnlyUnionOperator` lists the candidates of all operands with one `Subquery.FindAny`, which a store runs in one transaction, and decides each candidate on one fetch.

A cursor keeps no state in the cluster, and a read-only source cannot be read at an earlier state. So if each row is a document, and its sort key is read-only, the cursor carries the ids of the next 10,000 rows in the order of one read (`PlannedOrder`). Later pages fetch those ids, and apply the filter again. Each document comes once, at the page that its earlier key gave it.

A changed document can still be repeated or omitted where one such list ends and the next begins, after an `OFFSET`, and in pages of joined rows or groups. Two other designs were rejected without being built. Verifying the earlier rows on each page cannot tell a moved document from an inserted one, so paging through a table that receives inserts would always fail. Carrying the returned ids would put inserted documents on later pages, out of order.

**Test.** `ReadOnlyDifferentialTest`, `ReadOnlyPagesTest`, and `OwnerTransactionTest.findsAlternativesInOneSnapshot` of the JDBC store.

**Cost.** A disjunction over one read-only source fetches the tested fields of its candidates. The first page of such an order sorts 10,000 further keys, and its cursor is larger. Not measured.
