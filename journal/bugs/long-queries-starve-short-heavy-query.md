# Long queries get a short heavy query refused

`core/long-queries-starve-short-heavy-query`. **Open.**

**Found by** a model tester of [the fix for overload](heavy-overload-times-out-all.md), which caused it.

**How it shows.** With two bulk slots, one user runs eight long queries, and then a count that takes under a second alone. It gets 429 after 20 s. Before that fix it was answered in 3 to 6 s.

**Cause.** `FairLane` admits a deferred query only when another leaves the queue, and a long query keeps its position.

**No fix was built.** The earlier behavior was worse, because no heavy query completed under overload. Not counting the queries that have had many slices, up to a second bound, is untried.

**Test.** The script of this name, which is expected to fail.
