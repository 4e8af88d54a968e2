# Write probes left PostgreSQL backends behind

**Id:** `clients/write-probe-leaks-backends`

**Found by** a model tester of the clients and connectors.

**How it showed.** The synchronous standby of a managed database was absent, and six reads each waited 3.5 s for a lock. Six backends remained in `SyncRep`. Further slow reads would have used up `max_connections`, for the owner's clients too. The fix of [stalled-database-stays-ready](stalled-database-stays-ready.md) had introduced it, so no release has it.

**Cause.** When the slow work ended before the probe's commit, `WriteProbe` closed the socket. A backend that waits for a standby does not notice that.

**Fix.** The probe cancels its statement, up to three times, before it closes the socket. Keeping one unfinished probe for later calls was rejected: a connection that the network has lost would then report every slow statement as a stall.

**Test.** `WriteProbeTest.endsItsBackendWhenTheWorkEndsFirst`, seen to fail without the fix.

**Cost.** One cancel request when the work ends during a probe. A backend that waits for a frozen disk ignores it, and ends only with the freeze.
