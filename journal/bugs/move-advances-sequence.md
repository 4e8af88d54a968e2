# A move made an owner generate another partition's ids

**Found by** a model tester of live sources.

**How it showed.** Two ports' sequences started at 1 and at 1,000,001. After document 1000010 had moved, the first port generated 1000011, and queries failed because two partitions had that id.

**Cause.** Every write advanced each sequence past all of the document's rows. A long distance also left the sequence's residue class.

**Fix.** Only a create or an import advances the identity's sequence, which the amendment's kind tells the store. Other columns' sequences advance for the values that are set, and all by whole increments.

A backup or a replica's copy does not say which documents have moved. In a partition, the sequence then advances past the longest run of ids. If that guess is too low, an insert of the owner fails with a duplicate key, whereas the largest id could silently give out another partition's ids.

A sequence that a move has already advanced is not reset: the owner may have used its values.

**Tests.** `LiveExactValueTest.onlyACreateAdvancesTheSequenceOfIds`, which failed before, `ComputedTotalTest.aMoveKeepsTheTotalAndLeavesTheSequence` and two cases of `SequenceTest`.
