# A cursor became another query after a field was appended

`operator/cursor-rebinds-after-appended-field`

**Found by** a model tester of the operator's tools.

**How it showed.** A field was appended between two pages. An unqualified name in a subquery then bound to the new field instead of the header's, and the answer ended after 10 of 100 rows, marked complete. `SELECT *` had other columns on later pages.

**Cause.** Each page analyzes the cursor's SQL text against the mediator's current schema.

**Fix.** The cursor holds the schema's field count, which identifies it because fields are only appended. A mediator with another count refuses it with `SNAPSHOT_EXPIRED`.

**Test.** `CursorTest.aCursorIsRefusedAfterAFieldIsAppended`.

**Cost.** Open queries must be run again after such an edit.
