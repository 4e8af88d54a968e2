# An amendment beyond the memory limit got 429 for ever

`core/amendment-beyond-memory-limit-gets-429`

**Found by** a model tester of the core.

**How it showed.** With a mediator heap of 512 MiB, an amendment that deleted 100 stored items of 1 MiB got 429, which tells a client to retry. No retry could succeed.

**Cause.** `AmendmentCoordinator` turned every refusal of the memory budget into `OVERLOADED`, because a mediator with more memory may have committed the same body. That holds only while the body is parsed. Stored items are read later, when every refusal already goes through the log.

**Fix.** Stored items beyond the limit get `LIMIT_EXCEEDED`, or the first result if the amendment has committed. A body beyond the limit gets it once the log has aborted its id. It still gets 429, with the reason, if the id has committed, the log is unreachable, or the id comes after the point where parsing stopped: a final refusal could then be false.

**Other users of the budget.** Queries, previews and histories already get `LIMIT_EXCEEDED`. The PostgreSQL connections of one user share a reservation, so a retry can succeed there. Temporary disk space gives 429, as documented, also to a single preview or history that needs more than 3.5 GiB; that is unchanged.

**Test.** In `AmendmentResourcesTest`, `amendmentOfStoredItemsBeyondTheMemoryLimitGetsAFinalRefusal` and `bodyBeyondTheMemoryLimitGetsAFinalRefusal` failed before the fix. `resendOfACommittedAmendmentSucceedsBeyondTheMemoryLimit` passes with and without it. `ForwarderTest` expected the wrong code for a forwarded amendment, and now expects `LIMIT_EXCEEDED`.

**Cost.** One abort in the log for each refused body.
