# A search on two HTTP endpoints read one list again for each batch

`mongo-http/http-conjunction-rereads-list`

**Found by** a model tester of the fixes to reads.

**How it showed.** A service listed 5,000 orders in pages of 100, without an `id_parameter`, and `max_bound_ids` was 100. A count with a header filter and an `EXISTS` timed out after 2,280 requests. The previous release answered with 103.

**Cause.** A regression from [testing a conjunction twice](http-or-across-endpoints-misses-document.md). Each batch of candidates repeated the first test, which reads the whole list.

**Fix.** If the first atom's endpoint takes no ids, `SelectionScan` collects the matches until they fill the limit or the candidates end, and then reads the list once.

**Test.** `SeveralEndpointsTest.conjunctionReadsAListWithoutIdParameterTwice`, which failed without the fix.

**Cost.** The matching ids stay in memory, up to `max_rows`.
