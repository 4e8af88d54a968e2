# A rewritten table is refused once a withdrawn field's column is gone

`known/withdrawn-column-blocks-verification`

**Found by** the model that fixed [appended-column-cannot-be-corrected](appended-column-cannot-be-corrected.md).

**How it showed.** A PostgreSQL source restarts with an appended field whose column has values, and the mediator does not. While the node is down, the owner drops that column and runs `VACUUM FULL`. With the earlier file, the node refuses the table, and queries get 503.

**Cause.** A rewritten table is verified by a scan. The stored sum includes the dropped values, so no scan can give it.

**Fix.** When a mapping gains a column, `TableChecksums` also stores a fallback sum over the earlier fields, which every write and import adjusts. If the main sum differs and a withdrawn column is gone, the fallback verifies the table. The release of unmapped tables deletes it once no edit is pending. Skipping the scan was rejected, because it would accept a rewrite that has changed values.

**Tests.** `AppendedFieldTest.verifiesARewrittenTableWithoutTheColumnOfAWithdrawnField`, which failed without the fix, and also requires the refusal of changed values. `refusesARewrittenTableWithoutTheColumnOfAFieldInEffect` covers the deletion of the fallback. The script passed with and without `--control`.

**Cost.** One more scan of the table when a field is appended, and a second sum and side row for each write while the edit is pending. Not measured. The side table `checksums` has rows with a negative `fragment` meanwhile.

**Limits.** The fallback verifies only the fields from before all pending edits. To keep one of two appended fields, or to correct one to another column, go back to the earlier file first. An edit that began under an earlier build has no fallback.
