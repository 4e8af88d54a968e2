# A read-only search missed a document that matched in every state

`mongo-http/known-k4-missed-document`

**Found by** a model tester of MongoDB and HTTP.

**How it showed.** An owner flipped documents between two states that both satisfy `status = 'HELD' OR risk > 50`, and complete answers lacked some. Pages of `ORDER BY risk` lacked documents too.

**Cause.** Each operand of a disjunction, including the two ranges of `<>`, was a subquery with its own snapshot. So is each page.

**Fix.** `ReadOnlyUnionOperator` lists the candidates of all operands with one `Subquery.FindAny`, which a store runs in one transaction, and decides each candidate on one fetch.

Pages are not fixed. A cursor keeps no state in the cluster, and a read-only source cannot be read at an earlier state. If a document's sort key moves from after the cursor to before it, the next page can omit it, return it out of order, or fail. To notice the move, each page would have to read all earlier rows again, and it could not tell the move from an insert. Paging through a table that receives inserts would then always fail. Pages in identity order, and one large page, have no such gap.

**Test.** `ReadOnlyDifferentialTest`, and `OwnerTransactionTest.findsAlternativesInOneSnapshot` of the JDBC store.

**Cost.** A disjunction over one read-only source fetches the tested fields of its candidates.
