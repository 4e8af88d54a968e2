# A move left a shard without data, although the replaced node had it

Fixed for moves. Open for splits.

**Found by** a model tester, from the exception to P2 in [replica-placement.md](../replica-placement.md).

**How it showed.** The successor of a shard's only replica lost its disk just after the activation. The shard stayed down, and its status asked for a backup.

**Cause.** The controller kept the replaced node's files, but never used them.

**Fix.** If every member is blocked, or has failed for the repair timeout, the oldest retired node that is not deletable becomes a learner again. It replays the log on its own files, and replaces a member as in any repair, also on a draining machine. This needs no new state or call.

**What remains.** A split's parent is no learner of an existing shard, and a split cannot be undone. If all replicas of a half lose their disks in the seconds before the parent is deleted, the parent's files stay, and the half needs `restore`.

**Test.** `PlacementControllerTest.replacedNodeReturnsIfItsSuccessorHasLostTheData`.
