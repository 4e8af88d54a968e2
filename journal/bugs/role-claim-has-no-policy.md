# A JWT without a stored user read every row and field

**Found by** a model tester of access control.

**How it showed.** With `role_claim` set, the only stored analyst had a row filter and a hidden field. A JWT with the role `analyst` and another subject read everything. So a misspelled or forgotten user name lifted a policy.

| Option | Verdict |
|---|---|
| Policies for roles in the cluster file | Not built: mediators could disagree, a change would need restarts, and a federation change could stop them from starting |
| Policies for roles beside the users, in the commit log | Chosen. They are checked when set, reach every mediator within 3 seconds, and are in backups |

**Fix.** A claimed role grants nothing until `docfed role set` has given it a policy, which may be an empty one.

**Test.** `AuthenticatorTest.aJwtGetsTheStoredUsersPolicyOrElseThatOfItsRole`. The test that it replaces asserted the unrestricted access.
