# A crash lost the audit outcome of an acknowledged amendment

`known/crash-loses-audit-outcome`. Found by a model tester who reproduced the known issues.

**How it showed.** After a SIGKILL just after `committed`, the audit log had only `STARTED`, for 3 of 3 amendments.

**Cause.** End records stayed in memory for up to 100 ms after the response.

**Fix.** The end record of an amendment, an import or an account request is synced before the response. If that fails, the response still reports the change, and the record stays queued.

**Test.** `AuditTest.writesOutcomeOfChangeBeforeAnswer`.

**Cost and limits.** A second group sync for each change; not measured. Reads are unchanged.
