# A preview omitted effects that the row counters do not show

Fixed. An independent tester found it.

**How it showed.** A preview listed no unmapped data, and the amendment destroyed some. In the last two cases a move did too.

| The owner's code | Cause | Fix |
|---|---|---|
| A trigger or `ON UPDATE SET NULL` clears an unmapped column of another document in a managed table | The table's counter includes the amendment's own updates, so it was ignored | `docfed_check_row` counts the nested updates of other ids. A search by `xmin` would scan the table for every trigger that updates a total |
| A rule of a live table, or a default's function, deletes rows | Only triggers and foreign keys started the comparison | Those do too |
| A trigger runs `TRUNCATE` or `DROP TABLE` | Neither counts rows | The file number of each table that the session has locked exclusively is compared with the earlier one. The lock alone would also report a new partition or a temporary table |
| A trigger calls `lo_unlink` or `lo_put` | The catalog was excluded | `pg_largeobject` is counted |

**Test.** `TriggerReachTest` and `LiveAmendmentTest.previewNamesTheRowsThatARuleDeletes`, of which eight cases failed before.
