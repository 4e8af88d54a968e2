# A move doubled a computed total

Fixed. An independent tester found it.

**How it showed.** The target's trigger added each inserted item to the header's computed `total`. A document with the prices 10 and 20 moved there, and its total became 60, also in the owner's table.

**Cause.** A moved header keeps its computed values, and its items are inserted after it.

| Option | Verdict |
|---|---|
| Restore the moved value afterwards | Misses the items that the same amendment edits, and keeps a total that the origin never maintained |
| Give every computed field its default | Loses `created_at` and serial numbers |
| Write the header and then the items, and reset the fields that the items have changed | Chosen. It costs such a move one more dry run. MySQL refuses the move instead |

A live source's total that is not listed under `computed_fields` has [its own fix](live-move-doubles-unlisted-total.md). A `BEFORE INSERT` trigger also replaced a moved row's creation time. `MovedTimes` now sets such times again by an update, so the owner's update triggers still advance `updated_at`. `MovedTimeTest` failed before. Other values that a trigger sets are still replaced: the store cannot tell a serial number from a value that must follow the row's new region.

**Test.** `MovedTotalTest`, which failed before.
