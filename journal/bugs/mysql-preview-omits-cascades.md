# A MySQL preview omitted the actions of foreign keys

**Found by** a model tester of MySQL, and a model that listed the known issues.

**How it showed.** An amendment changed a column to which an unmapped table refers with `ON UPDATE SET NULL`. The preview listed nothing, and the references were cleared. For a delete, it listed only the first level of a cascade.

**Cause.** InnoDB's cascades are in no session counter, and the catalog was read only for deleted mapped rows.

**Fix.** `AffectedDataFinder` follows both kinds of action through all levels. It follows a cycle of foreign keys once, so its count there is a lower bound.

**Test.** `AmendmentTest.listsEveryLevelOfACascadeAndTheActionsOfAnUpdate` of the MySQL store. It failed without the fix.

**What cannot be listed.** Without `REFERENCES`, the server hides the foreign keys of other tables, and no cascade leaves a trace in the session. The preview then has an entry with a `row_count` of 0 that names the grant. The session's counters show how many rows triggers change, but not their tables. Only the binary log names those, and a preview that is rolled back writes none. In both cases the preview says that data is affected, and a move is refused.
