# A 503 quoted a recovering node's reason to a user with a policy

`operator/recovering-reason-leaks-hidden-values`

**Found by** a model tester of the operator's tools.

**How it showed.** A restored PostgreSQL database had a trigger that refused a committed amendment, with a column's value in its message. The node stayed `recovering` with that reason. An officer with a row filter and a hidden field then got "node shop is recovering: source shop: bad SECRET15", the hidden field of a hidden document, from amendments, previews and histories. Queries and `/v1/cluster` omitted it.

**Cause.** `SourceCalls` copies the message of an unreachable source, and only other errors were redacted.

**Fix.** `RequestTracker.toClientError`, which the errors of both protocols pass, gives a user with a policy a fixed reason for every `SOURCE_UNREACHABLE`. The sources are still named. Wrapping the error in `SourceCalls` was rejected, because each of its callers would have to redact it.

**Test.** `LaterAdoptionTest.recoveryReasonIsHiddenFromAUserWithAPolicy`, which failed before the fix.

**Cost.** Such a user must ask an administrator for the reason.
