# An import ignored a range that its files lacked

`operator/range-during-import`, `operator/import-with-old-cluster-file`

**Found by** a model tester of the operator's tools.

**How it showed.** `docfed import` reported 100 documents as committed, but their items went to the old shard, where no mediator looks. That happened if a range was added while the command was reading its file, or if its client directory lacked the range.

**Cause.** The command's log client never read the metadata, so the check of ranges saw an empty map. A range also skipped its fence on a cluster without a commit.

**Fix.** An import checks ranges, views and definitions against metadata that it reads after its snapshot, and again after every fence. The command also checks before it stages anything. A range skips the fence only if the cluster has had it from the start.

**Test.** `ShardRangeTest.refusesAnImportThatLacksTheRange` and `rejectsTheFirstCommitIfItWasPreparedForTheOldShard`.

**Cost.** None. A range no longer aborts imports that have none of its ids.
