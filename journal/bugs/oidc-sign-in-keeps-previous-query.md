# A sign-in at the provider showed the previous user's SQL

`clients/oidc-sign-in-keeps-previous-query`

**Found by** a model tester of the clients area.

**How it showed.** One user ran a query in the console, and the token expired. Another user signed in at the OpenID Connect provider in the same tab. The editor showed the first user's SQL, and ran it with the second user's rights. A sign-in with a token cleared it.

**Cause.** The sign-in restored the URL's fragment without the history state that names its owner, so the console took it for a shared link.

**Fix.** The attempt saves and restores the history state too.

**Test.** "another user's sign-in at the provider removes the previous user's query" in `session.test.js`, which failed before the fix.

**Cost.** None.
