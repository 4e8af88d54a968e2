# A refusal printed the stored value of a hidden field

`access/hidden-partition-field`. Found by a model tester of the access area.

**How it showed.** With `risk_score` hidden, a preview of a `mode` that no view selects answered `no source holds dossiers with risk_score = 87654 AND mode = 'RAIL'`. A user with a hidden partitioning field also learned each document's partition from previews, histories, `stats` and `EXPLAIN ANALYZE`.

**Cause.** The message described every field that the views test, from the merged row. Source names were redacted only for a row filter.

**Fix.** The message quotes only the values that the amendment changes, which its user wrote, so it needs no policy. If a view's condition tests a hidden field, changes name no sources, and `stats` and traces are omitted as for a row filter.

**Test.** `DocumentValidatorTest`, `AccessControlTest.namesNoSourceIfAPartitioningFieldIsHidden`.

**Cost and limits.** An outage still shows which documents a partition holds, and whether an amendment finds a source still depends on the hidden value. The manual says so.
