# One mediator's broken link stopped a contended document's amendments on every mediator

`history/forwarded-to-cut-off-mediator`

**Found by** a model tester of request histories.

**How it showed.** A document had been amended through two mediators, and its owner then lost its link to a source. The other mediator kept forwarding to it, so every resend got 503 until clients left the document alone for 10 seconds.

**Cause.** A mediator chose the owner only by its own link to it, and each resend renewed the contention record.

**Fix.** A mediator that has answered `SOURCE_UNREACHABLE` owns no document for a minute, so the resend runs elsewhere.

**Test.** `ForwarderTest`.

**Cost.** The first forwarded request of each minute is still refused, because the owner has aborted its id.
