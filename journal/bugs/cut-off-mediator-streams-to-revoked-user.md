# A mediator without the commit log kept streaming to a revoked user

`known/cut-off-mediator-streams-to-revoked-user`. Found by a model tester who reproduced the known issues.

**How it showed.** With its packets to the commit log dropped, a mediator sent another 28 to 32 MiB of an answer, starting 5 s after the revocation.

**Cause.** The monitor cancelled the read only after its own read of the accounts had failed, which takes 5 s.

**Fix.** A read checks its user before each chunk of output. If the accounts are older than 3 s, that check blocks until they are read or the read fails. Cancelling at 3 s was rejected, because an election in the commit log would then abort long exports.

**Test.** `AuthenticatorTest.readSendsNoOutputWhileTheAccountsAreTooOld`.

**Cost and limits.** One hash and one map lookup for each chunk; not measured.
