# A database's refusal quoted a hidden value

`access/write-error-quotes-hidden-value`. Found by a model tester of access control.

**How it showed.** An officer with hidden fields previewed a change of a visible field in a managed PostgreSQL table. A check that casts a hidden column gave `invalid input syntax for type bigint: "NL91ABNA0417164300"`, and a trigger gave `amount 999999 exceeds the credit limit 87654`.

**Cause.** The mediator passed a source's message to every user.

**Fix.** Every error of a prepare or a trial, other than an outage, becomes a `RedactableRefusal`, whatever the store. For a user with any policy, `PolicyGuard` keeps the code, replaces the message and logs the original with the document's id. That covers previews, amendments and forwarded amendments.

**Test.** `RefusalPolicyTest.redactsTheRefusalOfASource`, which failed without the fix. The forwarded path has no test of its own.

**Cost and limits.** Such users also lose harmless reasons, such as a text that is too long for its column. Whether an owner's rule refuses a change still depends on the hidden value.
