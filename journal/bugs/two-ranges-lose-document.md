# Adding two ranges at once lost a document

`leads/two-ranges-lose-document`

**Found by** a model tester who followed up earlier leads.

**How it showed.** The range from 20000 became active before the one from 10000. A mediator with the old file then stored order 25000 in the first shard, where no current mediator looked, and the first range could never become active.

**Cause.** A writer checks only the range after its last, but ranges were activated in any order.

**Fix.** A range counts as active only if all earlier ones are. This also covers a cluster that activated them out of order: its later range answers nothing until the earlier one has checked that the source's old shards hold none of its ids. That check now includes rows without a header. It reads the header's sources and the source itself, because no other source's rows move.

**Test.** `ShardRangeTest.activatesRangesInOrder` and `refusesARangeThatWouldHideRowsWithoutAHeader`.

**Cost.** The ranges of a new cluster become active one after another.
