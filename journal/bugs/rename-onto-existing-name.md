# A rename onto a name in use was ignored, and dropped the field

Fixed.

**Found by** a model tester of edits.

**How it showed.** One edit dropped `total` and had `renamed: {corrected_total: total}`. It dropped `corrected_total` instead. A swap of two names did nothing.

**Cause.** An entry counted as applied whenever its new name existed, so that it can stay in the file.

**Fix.** `DefinitionPlanner` refuses an entry whose two names both exist, unless the active file has that entry and the edit keeps both parts.

**Tests.** `DefinitionPlannerTest.refusesARenameOntoANameInUse` and `appliedRenameStaysInTheFileWhileItsEarlierNameIsUsedAgain`.
