# Two restores at the same clock time reused commit numbers

`known/restore-with-stopped-clock-reuses-versions`

**Found by** a model tester who checked the known issues.

**How it showed.** One backup was restored twice under a stopped clock. The first commit had the same version both times, so a lost snapshot returned the other history's value, and an amendment that expected the lost version committed.

**Cause.** The first number after a restore was the wall time in microseconds.

**Fix.** The log's random id, which is new after each restore, adds an offset of up to 1/64 of the numbers that remain below 2^53, about 10^14. A snapshot far above the head of a restored log is reported as expired, because another restore of that backup may have issued it.

**Test.** `CommitGapTest.twoRestoresAtTheSameTimeShareNoNumber`.

**Cost.** The guarantee is now probabilistic with any clock: two restores of one backup with 10^8 commits each overlap with a probability of about 2 in a million. The second may have lower versions than the first.
