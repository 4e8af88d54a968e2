# A restore repeats the effects of the owner's triggers

**Found by** a model tester, on legacy tables.

**How it showed.** An `INSERT` trigger adds each amount to an unmapped ledger. After the managed table was lost and restored, the ledger had 300.00 instead of 150.00. The replay of later amendments did the same.

**Cause.** A copy was attached like an import. Only a trigger that refused its rows was suspended.

**Fix.** [The triggers are disabled](../restore.md#triggers-generated-columns-and-sequences) from the copy until the node is ready. The same change lets a copy pass mapped generated columns, required columns that a trigger fills, and foreign keys in any direction, each of which made a successful backup unrestorable. Every write now advances the sequences of mapped columns.

**Test.** `CopyTest` and `SequenceTest`, which failed without the fix, and `RecoveryTest.restoreAndItsReplayRepeatNoEffectOfATrigger`.
