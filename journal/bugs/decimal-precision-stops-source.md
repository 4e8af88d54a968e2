# Raising a precision stopped an embedded source

`operator/decimal-precision-stops-source`

**Found by** a model tester of the operator's tools.

**How it showed.** After `DECIMAL(9,2)` became `DECIMAL(15,2)`, the restarted node exited because its store was "stored as" the old type. `cluster up` then refused the earlier file, because the precision may only grow.

**Cause.** `StoreDescription` compared the types' text, and both the command and the node had saved the new file before the store opened.

**Fix.** The store ignores the precision, on which no stored byte depends. The commit log records it once all mediators have restarted. Until then, values beyond the old precision get 503, and the earlier file still works. See [the record of definitions](../cluster-definition.md).

**Test.** `DefinitionTest.raisesAPrecisionOnlyOnceNoMediatorIsOutdated`.
