# A resumed generated import stored documents twice

`operator/generate-resume-after-range`

**Found by** a model tester of the operator's tools.

**How it showed.** `import --generate 2000` was interrupted, a range from id 1001 was added, and the repeated command left 3,000 documents.

**Cause.** The import's id did not depend on the layout, so the first shard's part from the first attempt was reused. A node that had not restarted since the range was added made the same mistake without any interruption.

**Fix.** The id includes every shard's ids and views, and a node generates only the ids below the next range in the commit log.

**Test.** `ShardRangeTest.generatesEachDocumentOnceAfterARangeWasAdded`.
