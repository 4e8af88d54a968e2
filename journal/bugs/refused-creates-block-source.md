# Creates refused during one source's outage blocked a healthy source for good

`history/refused-creates-block-source`. Found by a model tester of the history area.

**How it showed.** One source was down while clients sent 200,000 creates, which got 503. After its return, every amendment of the source that was never down got 429, "the source holds 200000 uncommitted intents", also after a restart of every node.

**Cause.** Each refused create left an intent. Intents expire below the horizon, which is a commit number, and so never passed them while nothing could commit.

**Fix.** At half the limit, the node commits a fence, applies the log through it, and deletes the intents below it. It does the same for more than 16 abandoned large documents, and for any prepare older than 20 minutes. Evicting intents without a fence would be wrong, because they can still commit.

**Test.** `SourceNodeTest.intentsOfRefusedAmendmentsExpireAlthoughNothingCommits`, `LargeAmendmentTest.manyUncommittedCreatesExpireAlthoughNothingCommits`.

**Cost.** A fence takes a commit number, and makes the amendments in flight start again.
