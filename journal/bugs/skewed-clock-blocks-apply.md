# A clock difference blocked the addition of a source node

Fixed.

**Found by** a model tester of faults.

**How it showed.** With the command's clock 60 s behind, `cluster apply` waited without end for "it is opening its store".

**Cause.** The node compared the announcement's expiry, from the command's wall clock, with its own.

**Fix.** Each renewal changes the expiry, so a reader times the announcement by its monotonic clock from the last change that it saw. Wall clocks only decide about the first value, so a difference costs at most one renewal, 10 s.

**Test.** `DefinitionLogTest`.
