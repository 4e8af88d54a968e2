# A starved leader gave up its term

Fixed.

**Found by** a run of the suite on a host that withheld CPU time: `ProcessFaultTest.electsALeaderAlthoughEveryFsyncIsSlow` failed with "no leader was confirmed by a majority of its members".

**How it showed.** With 16 busy loops on the test's one core, it failed in the first run. Four leaders in a row stepped down within two seconds of their election, with "Majority of the group dies". With slow disks each new election took 8 s, which is longer than a client retries.

**Cause.** JRaft's leader steps down when a majority has not answered within 90% of the election timeout, which is 360 ms. It also grants pre-votes once any one follower is that late.

**Fix.** A leader keeps its term for 5 s without a majority's answers, and grants no pre-vote. No read uses a lease, so no safety property depends on that time. Followers replace a dead or cut-off leader by their own timers, as before.

**Test.** `ProcessFaultTest.leaderKeepsItsTermWhileItsOnlyFollowerIsSlow` failed without the fix. It is skipped if the machine stretches its pause beyond 5 s. Beside the 16 busy loops, the first test then passed in three runs of three.

**Cost.** A leader that is cut off calls itself the leader for up to 5 s in its own status. Two starved followers can still depose a leader together, until the election timeout has backed off.
