# Two replicas filled a shared disk with their copies

`core/concurrent-replica-copies-fill-disk`

**Found by** a model tester of [the fix for one replica](replica-copy-never-fits.md).

**How it showed.** A machine with replicas of two shards missed an import, and started both together. Each store had about 230 MiB, and 424 MiB were free. In two of two runs, one or both nodes exited with "No space left on device".

**Cause.** Each read the free space once, before its copy, so both counted the same bytes.

**Fix.** Before each chunk, a node that still has its store checks that the rest fits. Otherwise it deletes its partial copy and decides again.

**Test.** `ReplicaCopierTest.copyEndsOnceAnotherProcessHasTakenItsSpace`, which failed without the fix.

**Cost.** One `statvfs` for each chunk, and the abandoned part of the copy.
