# Pages of a partial answer repeated or omitted rows

`history/partial-pages-repeat-rows`, `sql/partial-pages-duplicate-rows`

**Found by** model testers of request histories and of SQL.

**How it showed.** A query with `allow_partial` was read in pages, and a partition failed or returned between two of them. Groups ordered by `count(*)` came twice or never. So did rows of a `UNION ALL`, of a filter over a `LIMIT`, and of an `ORDER BY` with keys above 128 KiB, including rows of the source that stayed up.

**Cause.** A cursor resumes after the last sort key. An aggregate, a derived table's ordinal and the row count that replaces a large key all depend on which sources answered.

**Fix.** `PageSequence` gives such a cursor a hash of the rows so far, and the shards that they lack. The next page treats those shards as unreachable, computes the earlier rows again, and compares. If they differ, it fails with `SOURCE_UNREACHABLE` if a further shard has failed, so that the same cursor works after its return, and otherwise with `SNAPSHOT_EXPIRED`. Comparing only the sets of unreachable sources, as the reports proposed, would miss a source that failed for one call, or in one shard, and a view whose coverage changed.

**Test.** `PartialPagesTest`. `FailedCallDifferentialTest` fails single calls of random queries, with several chunks for each shard. All its six seeds fail with the earlier `BindJoin`, and 60 seeds passed with the fixes.

**Cost.** Such pages sort, and fetch, the earlier rows too. Cursors of the earlier release are refused.
