# Concurrent amendments committed the same value of a computed counter

**Found by** a model tester of connectors.

**How it showed.** A trigger took a gapless number from a counter row. 24 creates by four clients were all acknowledged, with 12 distinct numbers.

**Cause.** Each amendment was computed on the applied state and rolled back. The later dry runs could not notice a dependence, because docfed's own trigger restores the proposed value.

**Fix.** [One amendment at a time](../computed-columns.md#values-that-depend-on-other-documents) where the owner's code may read other rows, also through a default's function.

**Tests.** `ComputedTotalTest.concurrentCreatesGetConsecutiveNumbers`, which failed before. `ComputationQueueTest` and `ComputedColumnTest.noticesWhenATriggerBeginsToReadOtherRows` test the new classes.
