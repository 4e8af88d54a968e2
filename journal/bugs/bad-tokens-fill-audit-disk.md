# Requests with a bad token filled the audit disk

`known/bad-tokens-fill-audit-disk`. Found by a model tester who reproduced the known issues.

**How it showed.** About 8,900 requests with an unknown token filled a 4 MiB audit directory. Valid users then got 503 `AUDIT_LOG_UNAVAILABLE` until someone freed space.

**Cause.** Each refusal had a record, and only the unsynced bytes were bounded.

**Fix.** `AnonymousRefusals` allows 200 such records an hour for each address and 1,000 in all, fewer under a small `audit_max_mib`, and none while less than 256 MiB, or half of a smaller disk, is free. The rest are counted, and a record with `refusal_count` follows within a minute, or an hour while space is low.

**Test.** `AnonymousClientTest.countsTheRefusalsBeyondTheLimitInOneAuditRecord`.

**Cost and limits.** A crash loses a count that is not written yet. The free-space rule has no test of its own.
