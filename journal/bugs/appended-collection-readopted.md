# Rows that joined after the first adoption were not recorded

`postgres/appended-collection-readopted`, `operator/restore-lacks-appended-collection`, `operator/restore-precedes-forced-adoption`

**Found by** model testers of the PostgreSQL store and of the operator's tools.

**How it showed.** A database or backup from before an appended collection, or before a forced adoption, was restored. The node became `ready`, and gave complete answers without those rows: one payment instead of two, 0 items instead of 50, and 10 documents instead of 50.

**Cause.** Only the first rows had a checksum in the commit log. A restored copy passed for any generation of it.

**Fix.** `AdoptionCommits` records each later adoption as an import that stages nothing, with a checksum of the new fields' non-NULL values, or of all values after a forced adoption. A store passes that commit only if it has them. For appended fields the checksum is computed after a fence, while the replicas refuse every change that could alter it, and the edit takes effect once all shards have recorded it. That refusal also keeps an outdated mediator from moving a document without its new values. The first checksum is now compared in the views that it was computed with, so a copy from before the adoption still matches. The ids are compared with the other partitions again after the views have changed.

**Test.** `LaterAdoptionTest`.

**Cost.** A scan of the new fields at each edit, and at each replica that reaches the commit. Creates and drops at that source get 503 until the edit takes effect. Edits and forced adoptions of earlier releases get [one at the upgrade](upgrade-keeps-appended-rows-unrecorded.md).
