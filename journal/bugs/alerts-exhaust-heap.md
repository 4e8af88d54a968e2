# Saved searches ended the mediator again after each restart

Fixed. A model tester of limits found both forms.

**How it showed.** 400 searches of 10,000 ids exhausted a heap of 1 GiB. So did one search beside an import of 256 wide documents at 384 MiB. Both are stored in the log, so each restart repeated the crash.

**Cause.** The index took about 500 bytes for each value of each search, and nothing bounded the total. `PastReader` kept all documents of a batch, each with the rows that had been read from it.

**Fix.** The evaluator reads the searches in pages and keeps them encoded. Of a large one it indexes only the values' hashes, and compiles it on demand, with a bounded cache. The total is counted in the process's memory pool. Beyond a quarter of the heap, the largest search of the largest user is suspended with an `error` alert. `PastReader` hands out each document once and forgets it.

A quota for each user was rejected: 4,000 users times any useful quota exceeds the heap, and it would refuse watch lists that now fit.

**Cost.** A large search that the cache lacks is compiled again for a candidate. Each relevant amendment is decoded twice.

**Tests.** `AlertLimitsTest.longValueListsFitTheHeapAndAlert` and `importOfWideDocumentsFitsTheHeap`. `AlertSimulationTest.searchesBeyondTheMemoryLimitSuspendOnlyThoseOfTheLargestUser` uses the new limit, so it was not seen to fail.
