# An added range hid an amendment of a document with a read-only header

Fixed.

**Found by** a model tester of edits.

**How it showed.** While `cluster apply` waited for a new range's nodes, the owner inserted a header in that range, and an officer gave it an item. The range became active, and the item stayed in a shard that no query asks for that id.

**Cause.** The vote expired only with a later create or import. The log sees neither for a read-only header, nor always for a live source's rows.

**Fix.** Unless the headers and the source are managed, the vote also expires with any commit of the shards that hold the range's ids so far. The controller's rollover has the same vote. Tracking the largest written id was rejected, because it misses a smaller one in the range.

**Cost.** Such a range needs a moment without a commit of those shards, in one of 500 attempts.

**Test.** `ShardRangeTest.voteForARangeExpiresWithAnAmendmentBelowAReadOnlyHeader`.
