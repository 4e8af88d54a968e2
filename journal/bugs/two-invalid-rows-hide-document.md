# A document with invalid rows in two collections was omitted

**Found by** a model tester of live PostgreSQL sources.

**How it showed.** A search with a condition on both collections was complete without the document.

**Cause.** Each invalid row was tested against the mirror's other fragments, and dismissed because the mirror lacked the other row.

**Fix.** `InvalidRowCheck` unites each document's unknown fields, across sources, before it evaluates any conjunct.

**Test.** `LiveCaptureTest.oneInvalidRowDoesNotDismissAnotherOfItsDocument`.
