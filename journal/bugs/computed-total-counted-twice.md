# The owner's trigger saw an item counted twice in a computed total

**Found by** a model tester of connectors.

**How it showed.** The header's `BEFORE UPDATE` trigger derived an unmapped tax of 50 from a total of 300, and refused a total of 800 as 1,300.

**Cause.** The apply writes the header with the commit's total. The item's trigger then adds to it, and docfed restored the value only after the owner's trigger.

**Fix.** Outside the computation, `!docfed_save_computed` resets the computed columns of a nested update before the owner's triggers. Unmapped values that were already derived wrongly are corrected by the row's next update.

**Test.** `ComputedTotalTest.theOwnersTriggerSeesEachItemCountedOnce`, which failed before.
