# The audit log stored tokens that appeared in a URL

`access/audit-holds-token`. Found by a model tester of the access area.

**How it showed.** `docfed token revoke` with a token instead of its id, and `?access_token=`, were both refused, and left valid tokens in `audit.jsonl`.

**Cause.** A request was described by its raw URI.

**Fix.** The description replaces a token by its id, and removes JWTs and the value of `access_token`. `token revoke` and its endpoint accept a token; the command sends only the id. Statements are not redacted, because text shaped like a token could then hide part of a statement from the log.

**Test.** `RevocationTest.revokesATokenThatIsNamedInFullAndKeepsTokensOutOfTheAuditLog`.
