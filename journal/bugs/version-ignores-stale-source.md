# `_version` was stale in a current answer

**Found by** a model tester of mirrors.

**How it showed.** With a source of items down, a query of only `_version` was complete, and lacked the owner's change.

**Cause.** `_version` is a field of the header, so only the header's sources counted as relevant, although every source's changes raise it.

**Fix.** A read of `_version` needs each live source that may hold rows of the matching documents to be fresh. Their invalid rows still matter only for the fields that are read.

**Tests.** `LiveCaptureTest.answerStatesTheFreshnessOfItsRelevantSources`, and `LiveRecoveryTest.loadRaisesTheVersionOfAnAmendmentDuringIt`.
