# A move deletes a row that the owner added after its check

Fixed.

**How it showed.** A move passes its check of unmapped data. Before the node writes it, the owner inserts an attachment. The cascade, or a trigger, deleted that row without notice.

**Cause.** The write could not tell a move from a drop, and so checked nothing.

**Fix.** `CheckedMoves` and `MoveGuard` [fail that write](../unmapped-data.md#a-row-that-arrives-after-the-check) until the row is removed.

**Test.** `UnmappedDataTest.keepsARowThatTheOwnerAddsAfterTheCheckOfAMove`, for a cascade and a deferred trigger. Both lost the row before the fix.

**What remains.** The shard writes nothing until the row is removed, and answers nothing after a restart. The script `late-row-stops-managed-shard` shows it. These options were rejected by reasoning, and not built:

- Lock the document's rows from the check to the write. The node's own write needs them, and the owner's waiting insert gets in when the lock is released.
- Delete the row after saving it. A trigger can delete anything, also in tables that the node's role cannot read.
- Keep the moved rows in the table, hidden. That would work, but every read, checksum, backup and unique constraint would have to know of them.
