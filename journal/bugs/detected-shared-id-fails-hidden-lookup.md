# A hidden shared id got 502 once a source node had detected it

`clients/detected-shared-id-fails-hidden-lookup`

**Found by** a model tester of the fixes to reads.

**How it showed.** Two read-only partitions held order 7, which the row filter `status <> 'SECRET'` hid in both. Its lookup got 502, and that of an absent id no rows, so the user learned the id. The user's listings failed too, unless the sources evaluated the whole row filter. Amendments, previews and histories of the id got 502 instead of 404 with any row filter, also if the other partition was managed.

**Cause.** The [earlier fix](hidden-shared-id-fails-lookup.md) changed only the mediator's comparison. Each read-only node also compares its ids with the other partitions, at least ten seconds apart. It then failed every subquery that returned such an id, before the mediator had applied the row filter.

**Options that were rejected.**

- Skip the node's check for users with a row filter. The mediator compares only headers, and only those of reachable partitions, so another document's items could join a visible one. That is worse than the disclosure.
- Skip it only for the row filter's own subqueries. The listing that supplies their candidates would still fail.
- Skip it for such users, except in the mediator's comparison of the visible ids. The node also finds items without a header, which can decide an `EXISTS` and never be fetched, so the answer would be silently wrong.
- Fail every subquery of such a user while the node knows a conflict. One row of an owner would then stop all restricted users.

**Fix.** On request, the node returns the conflicting ids with the result instead of failing. This was first thought to change every operator that consumes a result. It does not, because `SubqueryRunner` can decide at once: `HiddenConflictCheck` fetches every header with these ids, and fails the query if the row filter passes one. Otherwise the query goes on, and its own row filter drops the ids. The amendments' `SourceReader` keeps the conflicts of the header rows that it used, and `checkExists` throws them after the test of visibility. So does the error for two read-only rows of a field that the row filter reads.

If a partition that could hold a visible header with the id is unreachable, the id is not known to be hidden, and the query gets 503. Rows in the wrong shard of one source still fail every user's query, like other invalid rows.

**Test.** `OwnerRowsTest.detectedSharedIdFailsOnlyUsersWhoSeeIt`, which failed in both cases without the fix.

**Cost.** One more round trip for a row-filtered query that meets a shared id. Not measured.
