# With three log members, a restart beside a dead one stops the cluster

Not fixable with three members. A plan now takes five.

**Found by** a model tester, from [log-recovery.md](../log-recovery.md).

**How it shows.** One member is down, and another restarts with its disk. Every request fails until the third starts, even with an empty directory.

**Why no rule can do better.** Take members A, B and C. In one run, A lags, B and C commit a write, C dies, and B restarts from an older copy of its disk. In the other, nothing is committed, C dies, and B restarts with its current disk. A and B have the same state in both, so they must act alike, and a vote would lose the write of the first run.

- A marker of a clean shutdown is on the older copy too.
- [The other nodes as witnesses](two-old-log-disks-lose-commits.md) can show that a commit is missing, but never that none is: the mediator may have died after its acknowledgement, before any source applied the write. One old disk must never lose a commit.

**What changed.** A plan whose hosts lack the role `commit-log` takes five members if it has five machines, and one that names three of five or more gets a warning. The waiting member's status says that an empty start of the third asserts that the other disks are current.

**Test.** `PlanCommandTest.choosesTheLogMembersIfNoHostHasTheirRole`.
