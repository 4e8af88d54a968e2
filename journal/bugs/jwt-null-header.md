# A JWT whose header is `null` got 500 and no audit record

`access/jwt-null-header`. Found by a model tester of the access area.

**How it showed.** The token `bnVsbA.e30.eA` got 500 with a stack trace in the log, and a PostgreSQL login was closed without an error.

**Cause.** The JWT library throws `NullPointerException` for it, and only its checked exceptions were caught.

**Fix.** An unchecked exception of the verification means an invalid token.

**Test.** `AuthenticatorTest.refusesAJwtWhoseHeaderIsNull`.
