# Changing the log's members

## Problem

The log had exactly three members, and a restarted one needed an answer from both others ([log-recovery.md](log-recovery.md)). In a trial, one dead member and one restart failed every search for 75 s. A replacement had to reuse the dead member's name.

JRaft can change its peers, through a joint configuration. Two of docfed's own protocols assumed fixed members: the quorum read, and the recovery of a member whose disk may be old.

## Invariants

- **M1** A read is confirmed by a majority of the *leader's* membership, of both sets during a change. The client's list is only where it starts to ask.
- **M2** A restarted member votes and acknowledges only above a floor that bounds every promise it may have lost, to any node that could still use it.
- **M3** A vote in term T is requested only after a majority has saved term T-1. A pre-vote makes its receiver save that term.
- **M4** At most one disk is old or empty at a time, until its member has caught up. A removed node whose disk is replaced counts as one. With more, [the other nodes are witnesses](bugs/two-old-log-disks-lose-commits.md).

## Recovery without all answers

The obvious rule is to wait for enough answers to meet every majority: three of the four others. **That alone loses commits.** Leader E sends an entry to X only. X loses its disk, and asks A, B and C, which lack the entry. E then reaches C, and commits with E, C and X's old acknowledgement, while X, A and B elect a leader without it.

| option | outcome |
|---|---|
| Incarnation numbers in every Raft message, so that E discards X's promise | Not built. An empty disk cannot order its incarnations, and each member must store them. |
| Recover only from a leader | A restart of all running members deadlocks. |
| **Fence the members that answer** | Chosen. It costs one election for each restart beside a dead member. |

| State | Event | Next state |
|---|---|---|
| Probing | the answers do not meet every majority of the newest membership, or histories differ | Probing |
| Probing | all members answer, and one is a settled leader of the highest term | Open, with the greatest term and log end as its floor |
| Probing | otherwise, with highest term M | Fencing at M+1 |
| Fencing | enough members have saved M+1 and then reported their log end | Open |
| Open | its log has reached the floor, and it has saved the floor's term | Caught up |

By M3, X's lost votes are in terms up to M+1, and its acknowledgements in terms up to M, because an elected leader's term is on a majority. After the fence, no answering member acknowledges in those terms, so whatever can still commit is in one of their logs. Unless all answer, a member without data does not count.

The *newest membership* is that of the greatest log among the answers. A committed change is on a majority of the previous members, so answers that meet every such majority include it, and the rule then applies to the next membership. An old member list therefore leads to the current one.

*Settled* means that the leader has committed an entry of its term and its last change. Without that, even all answers are not enough: a node that only an uncommitted change has added may hold X's vote.

## Addresses

The Raft configuration has only names. Storing addresses in the state machine was rejected: after a restart of all members, nobody has applied them before the election that needs them. Of any two members, the later one has the other in its cluster file, so they exchange addresses every 2 s and store nothing. A quorum read carries a hash of the client's membership, and gets the list if it differs.

## A record of the members on each machine

A model tester found two faults of a change by an edit of the cluster file. Both have one cause: between the edit and its commit, the file was the only list outside the members' own disks, and it was wrong.

- After a crash of all members, nothing started the outgoing one, and the others lacked its address. The log stayed down.
- With {1, 2, 3} edited to {3, 4, 5} and member 3's disk lost, three empty nodes agreed on their members, and [began a second log](bugs/added-members-begin-new-log.md).

| option | outcome |
|---|---|
| Refuse a change that keeps fewer than two members | Not built. The nodes start before any command sees the change, and it leaves the first fault |
| A flag for founders, given only by the first start | Not built. systemd and containers start nodes without a command that knows it is the first, and a recovery from databases begins a new log too |
| **Each member writes the committed members beside the cluster file** | Chosen, as `MemberFile` |

The record only adds addresses to probe and refuses a new log, so an old one cannot break M1 to M4.

That first record did not exist on a new machine, or where the directory is read-only, as under the systemd unit. And two empty nodes without one are a majority, whatever the third has recorded. So now **every node keeps a record**, in its own directory unless it is a member that can write the shared one. An empty node asks all nodes of its cluster file for theirs, once, before it begins a log. It cannot wait for them, because they need not run at a cluster's first start. So a second log still begins if no node with a record runs, and the sources refuse it.

## What the simulation found

`SimulationTest` now has seven nodes, pre-votes and joint configurations. It changes the members at random, reuses names, and ends by killing one of five members and restarting the others. 6,000 seeds pass. Without the fence 66 of 300 seeds lose an entry, and with the client's own list 21 of 300 read a stale head.

- **A stall** (seeds 191 and 1440). A leader that removed itself had uncommitted entries, which became the others' floor, and it could not stand to pass them on. Only the members' log ends count now.
- By reading: JRaft refuses the pre-vote of a candidate that its own configuration lacks. After a replacement, the new member may be the only one that can win. The network layer now lets such a pre-vote through.
