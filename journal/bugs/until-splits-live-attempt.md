# `--until` divides a live source's transaction

**Found by** a model tester of backups.

**How it showed.** The point lay between two amendments that shared a prepared transaction. A complete answer had the discarded one's live part.

**Cause.** The replay stopped at any commit, and the ledger is compared by attempts.

**Fix.** The restore refuses a log that ends inside an attempt, and names the points around it.

**Test.** `ArchiveReplayTest.findsTheAttemptThatARestorePointDivides`, which covers the new check and so was not seen to fail. The tester's script covers the command.
