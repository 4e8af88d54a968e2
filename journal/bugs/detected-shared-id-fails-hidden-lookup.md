# A hidden shared id gets 502 once a source node has detected it

`clients/detected-shared-id-fails-hidden-lookup`. **Open.**

**Found by** a model tester of the fixes to reads.

**How it shows.** Two read-only partitions hold order 7, which the row filter `status <> 'SECRET'` hides in both. Its lookup gets 502, and that of an absent id no rows, so the user learns the id. The user's listings fail too, unless the sources evaluate the whole row filter. The previous release does the same. Amendments, previews and histories of the id get 502 instead of 404 with any row filter, also if the other partition is managed, because they ask every partition about a hidden id.

**Cause.** The [earlier fix](hidden-shared-id-fails-lookup.md) changed only the mediator's comparison. Each read-only node also compares its ids with the other partitions, at least ten seconds apart. `IdConflicts.checkResult` then fails every subquery that returns such an id, before the mediator has applied the row filter.

**Options.** None was built.

- Skip the node's check for users with a row filter. The mediator compares only headers, and only those of reachable partitions, so another document's items could join a visible one. That is worse than the disclosure.
- Skip it only for the row filter's own subqueries. The listing that supplies their candidates would still fail.
- Skip it for such users, except in the mediator's comparison of the visible ids. That comparison asks only for headers, and only if a header group has several sources. The node also finds items without a header, and rows in the wrong shard. These can decide an `EXISTS` and never be fetched, so the answer would be silently wrong.
- Fail every subquery of such a user while the node knows a conflict, so that an absent id fails too. One row of an owner would then stop all restricted users. The node would also have to learn who asks.
- Let the mediator catch the error, and repeat the query without the id if it is hidden. The error omits the id, and the node refuses the fetch that the row filter needs, so this is a protocol change too.
- Return the conflicting ids with each result, and let the mediator fail if one is visible. This is the right fix. It changes the protocol, and every operator that consumes a result.

**Test.** The script `detected-shared-id-fails-hidden-lookup`, which showed the bug in three of three runs.
