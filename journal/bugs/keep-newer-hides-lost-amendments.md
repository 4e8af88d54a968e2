# `--keep-newer` hid the amendments that a live database lacked

**Found by** a model tester of the operator's commands.

**How it showed.** After two restores, the database had one amendment that the log lacked, and lacked three that it had. `--keep-newer` left nothing to decide, and the three stayed torn.

**Cause.** The watermark of another history was replaced by the log's head, which holds only if the log is a prefix of the database's history.

**Fix.** It is replaced by the log's last commit whose record the ledger has, so the later attempts are listed as lost.

**What remains.** If the first request after a restore resends a later amendment, its record hides the lost ones before it. Looking for the first attempt without a record should fix that, and has not been tried. Expired records count as present up to the number of the last one, which may be of the other history.

**Test.** `LiveRestoreTest.keepingNewerAmendmentsStillListsTheLostOnes`.

The test was not run without the fix. The tester's script showed the bug.
