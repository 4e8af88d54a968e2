# A deleted user acted through a request that was opened earlier

`access/revoked-token-slow-body`. Found by a model tester of the access area.

**How it showed.** A client sent a request's head, and its body 15 s after its user was deleted. An officer dropped a document, and an administrator recreated her account and got a new token.

**Cause.** The token was checked once, when the head arrived, and the revocation monitor cancelled only reads.

**Fix.** `Exchange.checkAccess` authenticates again and compares the role and policy: before every handler, after the audit record of an amendment, a preview or an account change, and at the end of an import's body. An expired token fails too. The monitor also cancels a revoked user's import. A buffered body must arrive within 5 minutes.

**Test.** `RevocationTest.refusesABodyThatArrivesAfterADeletionOrDemotion`.

**Cost and limits.** An import's token must be valid until the end of its body. An amendment that has started still runs to its own timeout, and a running read still outlasts its token's expiry, on purpose.
