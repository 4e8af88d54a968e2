# Some JWT subjects could not be given a policy

`clients/jwt-subject-cannot-have-policy`.

**Found by** a model tester of the clients area.

**How it showed.** `docfed user set "o'neil@x.org" --role analyst --row-filter "id = 1"` was refused for its name. With `role_claim`, that subject's JWT read every document, and no user existed whose deletion would refuse it. The same held for URLs, `CORP\eve`, names with accents, and Base64 subjects that start with a hyphen.

**Cause.** A JWT may name any subject, but a stored user's name was limited to 128 ASCII letters, digits and `_.@|+-`.

**Fix.** A name has up to 255 printable characters. Control characters, invisible ones and padding are still refused, because a name that was pasted with one would leave the real subject without its policy.

**Test.** `AuthenticatorTest.appliesAStoredPolicyToAnyPrintableSubject`.

**Cost.** None. A subject that is longer, padded or not printable still cannot be stored.
