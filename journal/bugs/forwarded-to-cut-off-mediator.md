# One mediator's broken link stopped a contended document's amendments on every mediator

`history/forwarded-to-cut-off-mediator`

**Found by** a model tester of request histories.

**How it showed.** A document had been amended through two mediators, and its owner then lost its link to a source. The other mediator kept forwarding to it, so every resend got 503 until clients left the document alone for 10 seconds.

**Cause.** A mediator chose the owner only by its own link to it, and each resend renewed the contention record.

**Fix.** An owner that reaches no source says so without aborting the amendment's id, and the first mediator runs its own copy. That owner then owns no document for a minute. A first fix did only the latter, and still refused one amendment a minute.

**Test.** `ForwarderTest`. `amendmentCommitsAlthoughItsOwnerReachesNoSource` failed before the fix. The other case asserted that refusal, and now asserts that the request runs locally.

**Cost.** One forwarded request a minute waits for the owner's failure first.
