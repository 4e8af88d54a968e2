# Slow fsyncs prevented the election of a leader

`core/slow-fsync-prevents-election`

**Found by** a model tester of the core.

**How it showed.** `strace` delayed every fsync of all three commit-log nodes, and the leader was paused or killed. At 0.25 s the failover took 33 s and 19 terms in one run, and 15.5 s and 10 terms in another. At 1.2 s no leader was elected within 60 s. The cluster recovered once the delay ended. Without a delay the failover took 0.8 s.

**Cause.** An election saves a term or a vote three times in series, with two fsyncs each: once at the candidate, and twice at the voter. JRaft starts the candidate's vote timer before the first save. `ElectionBackoff` did not reach that timer, because `resetElectionTimeoutMs` resets only the election timer. So a candidate gave up after 0.4 s plus a random delay, which the backoff raises to 4 s at most.

**Status.** Open. `slow-fsync-prevents-election.py` shows it.
