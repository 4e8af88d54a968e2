# A failed read named the partition of a document whose partitioning field is hidden

`access/source-error-names-hidden-partition`. Left open by the fix of `refusal-names-hidden-partition`, which a model tester of access control found.

**How it showed.** With `region` hidden, the lookup of a document with an invalid value got 502 and `source north, field weight: a value of weight does not fit INTEGER`.

**Cause.** Only the refusals of amendments consulted `hidesPlacement`.

**Fix.** `RequestTracker.toClientError`, which the errors of both protocols pass, gives such a user a fixed text for every `SOURCE_ERROR`, and logs the original under the query id.

**Test.** `HiddenPartitionTest`, which failed without the fix. `unversioned_sources` was suspected too, but five kinds of lookup named the same sources for documents of a read-only and a managed partition.

**Cost and limits.** Such users need the operator to learn the reason. An outage or overload still names its source.

**Whether a database refuses a change can depend on a hidden value.** That cannot be removed. Take `CHECK (amount <= credit_limit)` with `credit_limit` hidden, and two documents that differ only in it. The database stores an amount in one and refuses it in the other. To answer alike, docfed would have to acknowledge a write that is not stored, or refuse the write to both. A trigger can read any column and any table, so the second means refusing every amendment by such a user to a managed database. An operator who wants that gives the user the role `analyst`, so docs/security.md states the limit.
