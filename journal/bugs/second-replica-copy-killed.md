# A kill during a second replica copy left a store that did not open

`core/second-replica-copy-killed`

**Found by** a model tester of the core.

**How it showed.** A replica was killed before it was ready after one copy, and again while a second copy replaced the first. It then exited at each start, although its disk was healthy.

**Cause.** With `store.previous` present, `store` was deleted in place, file by file.

**Fix.** It is renamed into `transfer`, which each start empties. A directory that an earlier release left in that state must be emptied.

**Test.** None of its own: the state between two deletions no longer exists.

**Cost.** None.
