# A forced mapping deletes an item that a forced adoption has kept

`operator/forced-mapping-deletes-adopted-item`. **Open.**

**Found by** a model tester of the connectors, by reading the code. A model tester of adoptions wrote the script.

**How it shows.** An amendment deletes item 2. The database is released, its owner inserts another item 2, and a forced adoption keeps it. The operator then copies the items to a new table and forces that mapping. Item 2 is deleted from the new table, and answers lack it. With a key that no amendment has deleted, the item stays.

**Cause.** `ForcedReplay.rewriteFields` repeats every logged delete in the new table. Nothing records which deletes the adoption omitted.

**No fix was built.** The adoption's test, which takes a row with unlogged values for the owner's, does not carry over: under a new mapping a stale row can have other values too, and would undo an acknowledged delete. Recording the omitted keys at the adoption, or reading the old table, is untried.

**Fix.** The replay is deleted. [A rebaseline](../rebaseline.md) writes no row, lists each amendment that the database lacks, and exports it as a request.

**Test.** `RebaselineTest.anotherTableKeepsTheItemThatAnEarlierRebaselineHasAccepted`.
