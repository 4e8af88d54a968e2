# Request counts disclosed a hidden partitioning field

`access/request-counts-disclose-hidden-partition`. Found by a model tester of access control.

**How it showed.** An analyst with `region` hidden read one document 100 times between two `GET /v1/cluster`. The growth of `served_request_count` gave 4 of 4 regions.

**Cause.** Counters were omitted only for a row filter.

**Fix.** `Principal.hidesCounters` also holds if the condition of a source or a materialized view tests a hidden field. `/v1/cluster`, `/v1/metrics`, `/v1/views` and `/v1/queries` use it.

**Test.** `AccessControlTest.omitsCountersIfAPartitioningFieldIsHidden`, which failed without the fix. It covers the first two endpoints.

**Cost and limits.** Such users get 403 for metrics.
