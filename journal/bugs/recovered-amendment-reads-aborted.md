# An amendment that a recovery has kept reads as aborted

Fixed.

**Found by** a model tester of `docfed recover`.

**How it showed.** An amendment commits after the last backup, the commit log is lost, and `docfed recover` keeps the database that holds it. `GET /v1/amendments/ID` then said `aborted`, and a resend committed again, over any later change.

**Cause.** Only the commit log had amendment ids, and it calls an id that it lacks `aborted`.

**Fix.** Each database keeps the ids, and its rebaseline [commits them again](../recovery-from-databases.md#amendment-ids), without changes.

**Test.** `RecoveryTest.assertPaymentIsCommitted`, after one and after two recoveries. A script showed the bug before.
