# Two old disks among five members lost acknowledged commits

Fixed if any node that saw the commits answers. Otherwise detected, and recoverable.

**Found by** a model tester, from the assumption M4 in [log-membership.md](../log-membership.md).

**How it showed.** Members 1 to 3 committed ten amendments while 4 and 5 were down. 1 and 2 returned with earlier copies of their disks, beside 4 and 5, while 3 was down. The four elected a leader, an id read `aborted`, and 3 then gave up its entries.

**Cause.** The four see exactly what they would see had nothing committed and 3 died. No rule among the members alone can tell the two apart.

| option | outcome |
|---|---|
| Count only the answers of members that have not restarted, or else need all five | Safe, but a power loss with one dead machine then stops the cluster until an operator acts, which is why one chooses five |
| Wait some time for the silent member | Proves nothing |
| **Ask the other nodes for the last commit that they have seen** | Chosen |

**Fix.**
- Each mediator, source and view node is a `CommitWitness`. It notes every head, page and acknowledgement, and writes the number to a file once a second.
- A restarted member that finds a silent member and no leader asks them, and waits up to 10 s for those that do not answer. Its gate stays closed unless the greatest log leads to that commit. The archive lags behind the Raft log after a crash, so `RaftLogReplay` applies the rest to a copy.
- A restarted member also stays out if the leader lacks a commit that its own entries show as committed. Its status says how to return to its log.
- An abort is followed by a read of the head, which fails in a client that has seen a lost commit.

**What remains.** If no witness answers in time, or all of them restarted and the commits are those of their last second (longer after a power loss, because the file is not synced), the four still elect a leader. Sources that applied the commits then refuse the log, but a restarted mediator can report `aborted`. A member's entries never show its very last commit as committed.

A model tester of this fix showed that it covers only commits. Changes of accounts and saved searches take no commit number, so an acknowledged deletion of a user was undone although every witness ran. Witnessing the metadata's version too has not been tried.

**Cost.** A start of all members beside a dead one takes up to 10 s longer if another node is down too. An abort takes one more read.

**Test.** `OldDisksTest`.
