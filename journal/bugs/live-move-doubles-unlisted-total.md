# A move into a live source doubled a total that is not listed as computed

**Found by** a model tester of live sources.

**How it showed.** A move inserts the header with its total and then the items, whose trigger added each price again: 30 became 60, also in the owner's table.

**Cause.** Only the fields of `computed_fields` were reset for a move, and a live source needs no such list.

**Fix.** `DerivedValues` finds the other fields that the items' triggers change, and tries the write with those at zero. If the items then add up to the requested value, it starts from zero. A trigger that leaves its own result unchanged replaces the value, and needs nothing. The first version instead compared the two trials, which a tester broke with an array, for which it had no zero. Any other move is refused, because the store cannot tell an opening balance from an item that the same amendment edits. Writing the value back afterwards was rejected for that reason.

**Cost.** Up to three more rolled-back writes for a header that is inserted with items and triggers. A preview does not know that it is a move, so it shows the added total where the amendment is refused.

**Test.** `LiveExactValueTest.aMoveCountsEachItemOnceOrIsRefused`, and `aMoveAccumulatesNoValueOfAnotherType`. The first failed before, and the tester's script showed the second case.

**MySQL.** A model tester of that fix showed the same there. A move is now refused if its items' triggers change any moved value of the header, listed or not. Test: `AmendmentTest.refusesAMoveWhoseItemsATriggerWouldAddToTheMovedTotal` of the MySQL store. It failed without the fix.
