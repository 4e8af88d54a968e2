# The resend of a committed transaction or statement was refused as a reused id

Fixed. Model testers of the core and of policies found it.

**How it showed.** A resend got 409 `aborted` or 23505, so a client that then chose a new id wrote twice. The triggers were a full memory budget, a renamed field, and a new session without the first one's `reason`. Conversely, another user's statement with the same text and id got the first user's count.

**Cause.** Until its bodies were parsed, a transaction had the placeholder hash 0, which was compared with the commit's. A statement's hash includes the session's reason, and not its user. A statement that the schema no longer accepted failed before its id was looked up.

**Fix.** The placeholder is gone. Once the log names a commit with the id, the bodies are hashed one at a time under that commit's definition. If that is impossible, the answer is 429. A statement is compared by the commit's stored user and reason. One that fails its analysis is looked up, and gets its first result, or 40003 if that needs `RETURNING` or inferred parameter types.

Adding the user to the hash was tried and undone: it made a resend across the upgrade a different body.

**Tests.** `TransactionOutcomeTest` and `DefinitionTest.returnsTheFirstResultOfATransactionOrStatementThatIsResentAfterARename`.
