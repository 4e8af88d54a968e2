# A move deletes a row that the owner added after its check

Fixed.

**How it showed.** A move passes its check of unmapped data. Before the node writes it, the owner inserts an attachment. The cascade, or a trigger, deleted that row without notice.

**Cause.** The write could not tell a move from a drop, and so checked nothing.

**Fix.** `CheckedMoves` and `MoveGuard` [fail that write](../unmapped-data.md#a-row-that-arrives-after-the-check) until the row is removed.

**Test.** `UnmappedDataTest.keepsARowThatTheOwnerAddsAfterTheCheckOfAMove`, for a cascade and a deferred trigger. Both lost the row before the fix.
