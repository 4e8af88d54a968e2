# An amendment that `--keep-newer` has kept reads as aborted

Fixed.

**How it showed.** An amendment changes a live source after the last backup, and `restore --all` returns the log to that backup. `source reconcile --keep-newer` accepted the database's rows, but `GET /v1/amendments/ID` said `aborted`, and a resend committed again, over any later change.

**Cause.** Only `docfed recover` [committed the ids](../recovery-from-databases.md#amendment-ids) of the ledger's records.

**Fix.** The node commits them before it makes the ledger agree with the log, so an interrupted command is repeated. It reads every record: their numbers are read snapshots, and one may precede the log's last attempt.

**Test.** `LiveDivergenceTest.restoreTheCluster`.
