# A refusal printed the stored value of a hidden field

`access/hidden-partition-field`. Found by a model tester of the access area.

**How it showed.** With `risk_score` hidden, a preview of a `mode` that no view selects answered `no source holds dossiers with risk_score = 87654 AND mode = 'RAIL'`. A user with a hidden partitioning field also learned each document's partition from previews, histories, `stats` and `EXPLAIN ANALYZE`.

**Cause.** The message described every field that the views test, from the merged row. Source names were redacted only for a row filter.

**Fix.** The message quotes only the values that the amendment changes, which its user wrote, so it needs no policy. If a view's condition tests a hidden field, changes name no sources, and `stats` and traces are omitted as for a row filter.

**That was not enough.** With `region` hidden and one partition stopped, two lookups got 200 and 503. A value that one partition's column could not hold got 200 and 400. No redaction hides a status.

| Option | Verdict |
|---|---|
| Fail all of such a user's requests while any partition is down, and try each write at all of them | Not built: overload and latency would still differ by partition |
| Refuse the policy, unless its row filter fixes the value | Chosen. A stored one fails each query and amendment, since a new source can make any field a partitioning field |

The redaction of source names then had no user, and was deleted.

**Test.** `AccessControlTest.refusesToHideAPartitioningFieldUnlessTheRowFilterFixesIt` and `storedPolicyThatCannotBeEnforcedGrantsNothingUntilItIsCorrected`. The second failed on the first version of the fix, which checked queries and missed `GET /v1/documents`.
