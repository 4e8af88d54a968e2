# A split broke an idle cursor

Fixed.

**Found by** a model tester of placement.

**How it showed.** A cursor of the PostgreSQL protocol paused for over 5 s during a split. Its next fetch found the source unreachable.

**Cause.** A request keeps the mediator's runtime, which knows only the parent's nodes. Those closed after 5 s without a subquery.

**Fix.** While a mediator has a request from before a version, it holds the removed nodes open by a call every second, for at most the 10 minutes that its snapshot stays readable.

**Cost.** Such a node keeps its process and its files that much longer.

**Test.** `ShardSplitTest.idleCursorKeepsTheParentOpen`.
