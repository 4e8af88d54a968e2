# The chunks of a failed large amendment stayed in the commit log

`core/failed-create-keeps-chunks`

**Found by** the model developer who fixed [refused-creates-fill-log-disks](refused-creates-fill-log-disks.md), as the case that fix left open.

**How it showed.** A large create that failed after its upload, by a constraint, a conflict or a lost source, kept its chunks until the log's horizon passed their snapshot. That takes minutes and a later commit, and the files kept their size until further uploads compacted them. With log disks of 512 MiB, a create of 50 MB lost its source during the upload twice, and every later attempt got 413, with 83 MiB free.

**Cause.** The log could not learn that the mediator had given up.

**Fix.** When a `BatchAttempt` ends, it sends `DiscardChunks` for every chunk that it uploaded, unless the batch committed or its outcome is unknown. The log deletes only chunks to which no commit refers, and records their key range, so that the [reclaimer](refused-imports-fill-log-disks.md) frees the files. It does the same for the chunks of a killed mediator, at the horizon. A source with triggers may still be repeating the discarded changes in the trial of another amendment; that one now waits for their fence. In the same run, at least 400 MiB were free 3 s after each of four failures, and the fifth attempt committed.

**Test.** `AmendmentOutcomeTest.refusedLargeCreateLeavesNoChunkInTheLog` and `ChangeTrialTest.waitsForTheFenceOfDiscardedChunks`, both seen to fail without their part of the fix. `largeCreateWhoseCommitIsInTransit...` and `CommitLogTest.discardDeletesOnlyUncommittedChunks` cover the chunks that must stay.

**Cost.** One more log entry for each failed large attempt, a new command and a new key. The format stays version 2.
