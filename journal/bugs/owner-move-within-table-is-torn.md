# An owner's move between two live sources of one table hid the document

**Found by** model testers of legacy databases and of live PostgreSQL sources.

**How it showed.** After one `UPDATE` of the partitioning column, complete answers lacked the document, and its lookup got 404.

**Cause.** Each source has its own stream and commits its half by itself. If the insert came first, it was withheld as a shared id. If the delete came first, no mirror knew of the document.

**Fix.** A source that sees a header leave for the view of another source with the same URL and mapping lists it as an invalid row, until another partition holds the id. Queries that could depend on it fail meanwhile, and none is wrong. Both kinds of withheld header are now retried every 250 ms instead of every 2 s.

One stream and one commit for all sources of a database would also remove those errors, but changes the log's commands. Refusing the configuration would break owners who never move a row.

**What remains.** Sources that spell the URL or the header's mapping differently are not recognized, and items that move between two sources of one table are not atomic.

**Test.** `SharedTableTest`.
