# A read-only header was joined to another document's collections

`postgres/k2-shared-id-unreachable-partition`, `operator/added-partition-never-compared`

**Found by** model testers of PostgreSQL and of the operator's tools.

**How it showed.** Order 1 was in `north`, with payments in `bank`. The owner of the read-only `south` inserted its own order 1, and `north` was stopped. A complete answer had the new header with the old payments. It also happened if the id was older than the outage, but the node of `south` had not restarted since `north` was added.

**Cause.** `SharedIdCheck` accepted an id that it could not compare with an unreachable partition.

**Fix.** The check returns those ids. If the filter, an aggregate or a fetch reads a source that may hold the other document's rows, those rows are unknown and the unreachable partition is reported. An answer that reads only the read-only partition needs no other. The mediator does not rely on the nodes' periodic comparisons.

**Test.** `UnverifiedIdTest`, with the cases that 06691b86 deleted from it. Those of `SharedIdCheckTest` called methods that no longer exist, and are there as queries: a failed call never skips the check, and a hidden and an absent id get one response.

**Cost.** While a partition is down, queries that join a read-only partition to other sources are refused or partial.
