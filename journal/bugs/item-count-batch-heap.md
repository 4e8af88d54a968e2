# A batch of item counts kept every long header

`access/item-count-batch-heap`

**Found by** a model tester of the access area.

**How it showed.** 5,000 documents had notes of 40,000 characters. Eight clients ran `SELECT length(note), (SELECT count(*) FROM d.items) FROM dossiers d`, and the mediator exited with `OutOfMemoryError`.

**Cause.** `DocumentAggregates` held a list of 4,096 documents until the last was taken, and each document kept the header that was streamed for it.

**Fix.** The batch is a queue, which a document leaves when it is taken.

**Test.** `EvaluationLimitsTest.batchOfPushedAggregatesDropsTheDocumentsThatWereTaken`.

**Cost.** None.
