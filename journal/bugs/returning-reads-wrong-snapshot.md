# RETURNING read, and kept, the wrong snapshot

Fixed. A model tester of queries found both forms.

**How it showed.** A subquery in `RETURNING` read the rows after the write, where PostgreSQL reads those before it. At `REPEATABLE READ`, the statements after a `DELETE ... RETURNING` in one request still saw the document, and could not write.

**Cause.** `RETURNING` is an ordinary query at the commit's snapshot, and the transaction recorded that snapshot as its own.

**Fix.** A write's queries record no snapshot. A subquery that reads a second header or another document is refused with 0A000 before the write. Evaluating it at the statement's snapshot would need one query over two snapshots, and a repeated statement no longer knows that snapshot.

**Cost.** Subqueries over unchanged rows of other documents are refused too.

**Tests.** `WriteStatementTest.returningReadsOnlyTheChangedDocument` and `returningDoesNotFixTheSnapshotOfLaterStatements`.
