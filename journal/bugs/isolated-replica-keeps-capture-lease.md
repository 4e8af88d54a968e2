# A replica that was cut off from its database kept the capture lease

**Found by** a model tester of mirrors.

**How it showed.** The source was stale for 65 s, although its other replica reached the database.

**Cause.** A thread renewed the lease whether or not capture advanced, and the holder gave it up only after ten failures, each a timeout.

**Fix.** With a standby, the lease is not renewed while a streaming session has waited 3 s for its database. Scans and comparisons are exempt, because a takeover would discard them. The holder also yields after 8 s of failures.

**Test.** `LiveRecoveryTest.standbyTakesOverFromAReplicaWhoseConnectionIsSilent`. It asserts the takeover, not its time.
