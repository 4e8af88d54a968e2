# Replacing a failed leader

## Problem

A fault of the log's leader held every search for 0.5 to 1.4 s, against a target of 200 ms. Raft's election timeout is 400 to 650 ms. A follower's poll also stayed at a paused leader for 650 ms, so a source could lack a commit for that long after the election.

## Options

| option | outcome |
|---|---|
| Read without a leader, from a majority's applied state | Not built. Under steady writes, one follower nearly always holds an entry that may have been acknowledged, and only an election decides it. |
| Leases | They make a read depend on clocks. |
| An election timeout of 100 ms | Not built. JRaft's leader steps down by the same timeout, so a starved follower would depose a healthy leader. |
| **A failure detector beside Raft's timers** | Chosen. |

A follower pings its leader after 25 ms without an append. If the ping is refused, or unanswered for 50 ms, it lets the leader's lease expire and starts a pre-vote, in the order of names and 15 ms apart. A majority must agree, and a wrong suspicion costs one election. No read depends on it. The 50 ms grow with recent round trips and late wake-ups, and the detector yields to Raft's timers once [elections keep failing](log-recovery.md#elections-that-never-end).

A client that learns of a new leader resends its pending calls at once. A source or a view whose request waits for a commit asks for the leader every 15 ms until a page arrives. An idle one pays nothing.

## Measurements

`CommitLogBenchmark failover`: three processes and a client that reads and commits without pause, on 4 cores of a shared machine. Each row has the slowest read of each of 8 faults, in ms.

| build | load average | leader paused | leader killed |
|---|--:|---|---|
| before | 20 to 50 | 464 to 846, median 677 | 522 to 968, median 566 |
| first detector | 20 to 50 | 138 to 345, median 303 | 76 to 565, median 109 |
| final | 100 to 140 | 112 to 160, median 127 | 119 to 635, median 213 |
| final | 95 to 155 | 105 to 210, median 133 | 81 to 301, median 105 |

The first detector had two faults. It added the longest recent delay to its timeout, so a member that had itself been paused was slow to suspect for many seconds; one delay now adds at most 20 ms. And in 2 of 8 kills the failover took Raft's whole vote timeout, probably because both pre-votes crossed and split the vote; a member now refuses an equal pre-vote that crosses its own, if its own name is first.

## Overlapping reads

A caller waited for the read in flight and then for its own: 1.5 round trips on average. Now one more read may be in flight for each 0.7 ms of the shortest recent round trip, up to four. On loopback nothing changes. The gain on a real link was not measured.

## In a cluster

37 processes and the driver on 4 cores, 100,000 dossiers, 300 searches and 100 amendments a second. The p99 of the worst second was 165, 166 and 115 ms for three pauses of the leader, and under 50 ms for a follower's. No request missed.

A kill took 676 ms. All 33 sources' polls fail at once then, and the probable cause is that their searches for a leader took the cores from the election. A failed poll now waits about 300 ms unless a request needs a commit.

With that change, five members, 150 searches a second and a load average of 130, two kills of the leader had a successor after 125 and 165 ms. The worst second's p99 was 247 ms, with no miss, but seconds without a fault reached 233 ms. The same run erased one member while another stayed dead, and then returned to three members.

In one earlier run with three members, at a load average of 90, a kill held searches for 4.9 s over five terms: a new leader did not hear from its follower in time. A stalled disk or starvation is the probable cause, and was not established. Since then, a member that has granted its vote leaves that election to Raft's timers. [One later kill in 16](tail-latency.md#an-election-that-takes-two-terms) still needed a second term.

## One candidate in a term

A member that has granted a pre-vote now neither sends its own nor grants a third member's in that term for 100 ms. That is decided under one lock with the tie-break, in `PreVoteArbiter`. The next such period begins no sooner than 100 ms later, so a candidate that cannot hear its answers does not block the others for ever.

`PreVoteSimulationTest` runs the arbiter for the followers of a dead leader, which start within 40 ms and have delays of up to 20 ms. That is far closer than the detector's order allows, except on a starved machine. Of 5,000 seeds:

| members | several candidates, with only the tie-break | now | no candidate now, so a pre-vote is repeated |
|---|--:|--:|--:|
| 3 | 1,448 | 0 | 0 |
| 5 | 5,000 | 0 | 139 |

That this race caused the one stall in 16 kills is inferred from its skipped term. The stall was not reproduced on a cluster.
