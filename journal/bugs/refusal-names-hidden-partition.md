# A refusal named the partition of a document whose partitioning field is hidden

`access/refusal-names-hidden-partition`. Found by a model tester of access control.

**How it showed.** With `region` hidden, a preview of too long a text got `source north cannot hold ...` for one document and `source south ...` for another. Constraint violations and read-only partitions named the source too.

**Cause.** Only the list of changes consulted `hidesPlacement`.

**Fix.** That of `write-error-quotes-hidden-value`. The mediator's own refusals for a read-only source, rows without a header and duplicate items also name no source under `hidesPlacement`.

**Test.** `RefusalPolicyTest`, which failed without the fix.

**Cost and limits.** That a change is refused can still tell partitions apart. An outage, or a `SOURCE_ERROR` of a read, still names its source.
