# Pages of a read-only answer missed or repeated rows

`mongo-http/read-only-joined-pages-miss-rows`

**Found by** the model developer of read-only-search-misses-document.md, as what that fix left open.

**How it showed.** Between two pages of `SELECT dossier_id FROM alerts ORDER BY risk`, the owner moved an unread item to the start. No page had it. The same held for groups ordered by an aggregate, an order that reads a subquery, pages above 10,000 rows, and any order beyond its first 10,000 documents. In a `UNION ALL`, deleting a returned row skipped an unchanged one.

**Cause.** Only rows that are documents had a `PlannedOrder`. The others resumed after a sort key, or an ordinal, that the owner can change.

**Fix.** `RowKeys` identifies any row: by its identity and item keys, or by its group's keys. `OrderStability` finds the sort keys that can change. If there is one, the cursor plans the next 10,000 row keys. It also holds a `RowChecksum` of all rows up to the plan's end. The next page that is not planned sums the rows before the cursor in the same read that finds those after it, and fails with `SNAPSHOT_EXPIRED` if the sums differ. Only rows that share the cursor's stable leading keys count. The rows of a `UNION ALL` have no key, so its pages compute the earlier rows again and compare them.

**Rejected without being built.** An invertible sketch would name the rows that differ. Telling an inserted row from a moved one needs a sketch of the unread rows too, so the first page would scan the whole source. Returning both kinds late would break the order silently.

**Test.** `ReadOnlyPagesTest`. Nine of its new cases failed before the fix.

**Cost.** Availability: beyond the planned rows, and in a `UNION ALL`, an insertion or deletion before the cursor also gives 410. An order by the identity and one large page are unaffected. Speed, not measured: a first page that has a successor runs its join or grouping twice, and each 10,000th row reads the earlier keys again. The cursor's format changed.
