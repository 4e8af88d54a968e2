# A rewritten table is refused once a withdrawn field's column is gone

`known/withdrawn-column-blocks-verification`

**Found by** the model that fixed [appended-column-cannot-be-corrected](appended-column-cannot-be-corrected.md).

**How it shows.** A PostgreSQL source restarts with an appended field whose column has values, and the mediator does not. While the node is down, the owner drops that column and runs `VACUUM FULL`. With the earlier file, the node refuses the table, and queries get 503.

**Cause.** A rewritten table is verified by a scan. The stored sum includes the dropped values, so no scan can give it.

**Open.** No fix was attempted. Skipping the scan would accept a rewrite that has changed values. A sound fix needs a second sum, over the recorded fields, that every write adjusts while the edit is pending.

**Test.** The script of this name, as an expected failure.
