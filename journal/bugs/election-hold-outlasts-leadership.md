# A leader kept its election hold, and its next election took 28 s

`core/election-hold-outlasts-leadership`

**Found by** a model tester of the core area. The fix of [slow-fsync-prevents-election](slow-fsync-prevents-election.md) caused it, and no release had it.

**How it showed.** The leader was killed while the other members' disks were frozen for 10 s. Amendments committed 0.2 s after the disks resumed. Under load, the only follower was then paused for 1 s, and the next amendment took about 28 s: in both of the tester's runs, and in one of three repetitions. Without the freeze it took under a second.

**Cause.** A save holds the election timers for three times its duration. Only a received AppendEntries ended the hold, so the winner kept its own. When it stepped down with the longer log, no other member could be elected.

**Fix.** Sending an AppendEntries ends the hold too. A candidate whose vote requests had all failed or been refused also kept the hold. It now ends with the last request, because an answer follows its sender's saves. In two runs, each of the eight pauses delayed an amendment by at most 1.3 s.

**Test.** `ElectionHoldTest.leaderEndsItsOwnHoldWithItsFirstMessage` and `candidateExpectsNoSaveOnceAllItsRequestsHaveEnded`, both seen to fail without the fix.

**Cost.** One lock acquisition for each AppendEntries that is sent.
