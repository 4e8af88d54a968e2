# A preview advanced the owner's AUTO_INCREMENT counter

**Found by** a model tester of MySQL.

**How it showed.** After the preview of a create with the id 2,147,483,647, the owner's inserts failed.

**Cause.** A preview runs the real `INSERT`, and InnoDB does not roll its counter back. Only `ALTER TABLE` resets it, which blocks the owner.

**Fix.** A preview does not try a change that would advance the counter. It still checks the values against their columns, and has `unmapped_data_incomplete`. The node's answer has one more field at its end, which 0.3.0 ignores.

A model tester of this fix showed that a move advanced the counter into another partition's ids. Such a move is now refused, unless the partitions' ids interleave.

**Cost.** Such a preview shows no refusal by a constraint, and no effect of a trigger. An amendment that aborts after its insert still advances the counter, and any tried insert skips a value of an unmapped one, like the owner's own rollbacks.

**Test.** `AmendmentTest.triesNoInsertThatWouldAdvanceTheOwnersCounter` of the MySQL store. It failed without the fix. Its case of a move was not run without that one.
