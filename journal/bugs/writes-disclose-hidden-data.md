# Three writes disclosed hidden data

Fixed. Independent testers found them.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| A transaction of one document got 502 for a hidden, invalid id, and 404 for an absent one | It entered the document's queue without an amendment's check of visibility | Both share that check | `LiveAmendmentTest.answersForAHiddenInvalidDocumentAsForAnAbsentOne` |
| A user who repeated another's statement under its `amendment_id` got `UPDATE 8`, with 2 visible documents | The statement's hash lacked the user | It has the user's name | `TransactionTest.policyAndRoleLimitAStatement` |
| The preview of a move got 200 or 400, as a hidden value fitted the target's `varchar(3)` | A column's type was no write rule | Moving hidden fields into a database needs the trusted rule `column_types` | `TransactionTest.moveOfAHiddenFieldIntoADatabaseNeedsTrust` |

Proving for each column that it holds every value of its field would refuse fewer moves, but needs a rule for each type, code list and constant of three stores.
