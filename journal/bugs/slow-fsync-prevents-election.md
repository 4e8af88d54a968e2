# Slow fsyncs prevented the election of a leader

`core/slow-fsync-prevents-election`

**Found by** a model tester of the core.

**How it showed.** `strace` delayed every fsync of all three commit-log nodes, and the leader was paused or killed. At 0.25 s the failover took 33 s and 19 terms in one run, and 15.5 s and 10 terms in another. At 1.2 s no leader was elected within 60 s. The cluster recovered once the delay ended. Without a delay the failover took 0.8 s.

**Cause.** An election saves a term or a vote three times in series, with two fsyncs each: once at the candidate, and twice at the voter. JRaft starts the candidate's vote timer before the first save. `ElectionBackoff` did not reach that timer, because `resetElectionTimeoutMs` resets only the election timer. So a candidate gave up after 0.4 s plus a random delay, which the backoff raises to 4 s at most.

**Fix.** The election and vote timers count only the time in which `ElectionHold` finds nothing to wait for. It holds them:

- during the member's own save, and then for three times its duration, at most 30 s, because the others' saves probably take as long;
- while a candidate has answers from no majority and its calls are pending, which covers a voter with a slower disk. A refusal is an answer, so a split vote does not wait for a dead member. These calls now get 30 s instead of 5 s.

A message from a current leader ends the hold. Only the expiry of timers changes, on which Raft's safety does not depend: reads use a quorum, not a lease.

| Delay of each fsync | From the leader's death to a commit, before | After |
|---|---|---|
| none | 0.8 s | 0.5, 0.7 and 0.8 s |
| 0.25 s | 15.5 s, 10 terms | 2.8 s, 1 term |
| 1.2 s | none within 60 s | 10.4 and 10.6 s, 1 term |
| 4 s | not measured with this script | 32.7 s, 1 term |

Rejected without building it: an election timeout that follows the measured duration of a save. One stalled save would slow later failovers, and the vote timer has already started when the first slow save is measured.

**Test.** `ProcessFaultTest.electsALeaderAlthoughEveryFsyncIsSlow`, which found no leader within 90 s before the fix. It needs `strace`. `ElectionHoldTest` covers the rules.

**Cost.** After a split vote, the next attempt comes later by about four times the duration of a save.
