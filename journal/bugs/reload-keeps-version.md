# A mirror that was loaded again kept a `_version`

**Found by** model testers of mirrors and of the promises.

**How it showed.** One `_version` came with two contents, and an amendment with that `expected_version` overwrote the owner's change. It took a read from a view between the two commits of a reset, or an amendment of another source during the load.

**Cause.** The version floor rose before the reset. A load gives only headers a version, so nothing raised the versions that were handed out afterwards.

**Fix.** The load of a source without headers commits as unavailable. Capture then raises the floor, and makes the mirror available with its next commit, whose changes get versions as usual. A new holder repeats the raise.

**Test.** `LiveRecoveryTest.loadRaisesTheVersionOfAnAmendmentDuringIt`.

Without the fixes, the test fails earlier, at a stale `_version`. The testers' scripts showed this bug by itself.
