# Pending rows left their memory limit early, and were never loaded again

`leads/pending-amendment-rows`

**Found by** a model, from reading the code of [the reads that run ahead of a large commit](large-commits.md).

**How it showed.** Only in unit tests. The rows of an applied amendment no longer counted against the limit although reads still held them, so the next amendment could load as much again. After one failed read of the log, or while other amendments filled the limit, searches waited until the store had applied the whole commit.

**Cause.** `PendingAmendment` released its reservation when its commit was applied, and took every failure of a load for final.

**Fix.** Each read retains the amendments that it uses, and the last one releases their memory. A load that failed for a passing reason starts again if a read still waits, after a delay that doubles from 100 ms.

**Test.** Both tests of `PendingAmendmentTest`, seen to fail without the fix.

**Cost.** A slow read can make the next large amendment's searches wait for memory.
