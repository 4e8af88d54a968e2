# An amendment erased a column that was mapped later

`postgres/appended-field-erased-during-edit`, `postgres/appended-field-erased-by-replay`, `operator/appended-field-erases-column`, `leads/mongodb-replay-erases-appended-field`

**Found by** model testers of the PostgreSQL store, of the operator's tools and of earlier leads.

**How it showed.** A managed table or collection had a filled, unmapped `clerk`, for which the operator appended a field. Each amendment that was acknowledged between the restarts of the source and of the mediator set `clerk` to NULL, 15 to 30 documents in a run. So did the replay of any older amendment after a restore. No log held the values.

**Cause.** A logged row that predates the field reads it as NULL, and both stores wrote every mapped column. MongoDB also replayed an insert as a delete and an insert, which erased unmapped properties.

**Fix.** `RowChange.setsField` is true only for a field that the row has and that the change alters. `RowUpsert` (PostgreSQL) and `RowWriter` (MongoDB) set only those in an existing row, and omit unknown fields from a new one. PostgreSQL compares the other columns with the old row, not with the change, so triggers are still detected and a forced adoption can still replay over other rows. The changes of one batch are now tried in order in one transaction, because each relies on the one before. Before-images are not compared: a trial may run after a later commit to its document, and a refusal in that case is left to the log, which rejects the write and makes the mediator try again.

**Test.** `AppendedFieldTest`, `OwnerDocumentTest.replayKeepsPropertiesThatItsChangeDoesNotKnow` and `ChangeTrialTest`.

**Cost.** MongoDB reads the stored rows before it writes them. An amendment that changes only `_version` at a source no longer updates the owner's row, so the owner's update triggers do not fire for it. Values that were erased already are only in the owner's backups.
