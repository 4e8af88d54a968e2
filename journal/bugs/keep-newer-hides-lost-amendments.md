# `--keep-newer` hid the amendments that a live database lacked

**Found by** a model tester of the operator's commands.

**How it showed.** After two restores, the database had one amendment that the log lacked, and lacked three that it had. `--keep-newer` left nothing to decide, and the three stayed torn.

**Cause.** The watermark of another history was replaced by the log's head, which holds only if the log is a prefix of the database's history.

**Fix.** A record proves the history up to the snapshot that its amendment read. After the greatest such snapshot, each attempt without a record is listed as lost. A first fix took the last commit with a record. A model tester of that fix showed that one resent amendment then hid seven lost ones before it. A second attempt listed every attempt without a record, and so also those that an operator had discarded: `LiveDivergenceTest` failed.

**What remains.** Expired records count as present up to the number of the last one, which may be of the other history.

**Test.** `LiveRestoreTest.keepingNewerAmendmentsStillListsTheLostOnes`.

Its case with a resend failed under the first fix. The other case was not run without a fix.
