# A slow OpenID Connect provider got every JWT refused

`operator/slow-oidc-provider-refuses-tokens`

**Found by** a model tester of the operator's tools.

**How it showed.** With a mock provider that sent its keys after 800 ms, every valid JWT got 401.

**Cause.** `JwtVerifier` used the library's default retriever, which allows 500 ms and 50 KiB.

**Fix.** It allows 5 seconds to connect and for each read, and 1 MiB. A provider that does not answer still gives 401, and a warning in the log.

**Test.** `JwtVerifierTest.readsASlowOrLargeKeySet`, whose two cases failed before the fix.

**Cost.** While a provider hangs and no keys are cached, a JWT's refusal takes longer.
