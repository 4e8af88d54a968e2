# Damage in the leader's snapshot stopped the healthy node

`storage/damaged-snapshot-blocks-recovery`

**Found by** a model tester of the storage area.

**How it showed.** A bit was flipped in a table file of the leader's snapshot. A follower with an empty directory exited at every start and blamed its own directory, while the leader stayed ready.

**Cause.** Only the receiver verified the files.

**Fix.** The leader verifies a snapshot before it offers it to a reachable member, and exits on damage. A member also verifies the checkpoint that it sends to `backup`, which would otherwise succeed and be unusable.

**Test.** `LogIntegrityTest.leaderWithDamagedSnapshot...`.

**Cost.** The sender reads the archive once more before each snapshot transfer and backup.
