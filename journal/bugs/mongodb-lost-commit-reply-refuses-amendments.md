# One lost reply of MongoDB refused all later amendments

`core/mongodb-lost-commit-reply-refuses-amendments`

**Found by** a model tester of the core.

**How it showed.** Under load with a reset connection every 0.3 s, a managed MongoDB source refused 234 amendments with "its database was restored, or another node writes to it", for up to 13 s at a time, while it answered queries. Only the next reset ended that. With a proxy that resets one connection after the server has executed `commitTransaction`, every amendment still got 503 after 40 s, and `cluster status` showed the node as `ready`.

**Cause.** Each transaction checks and increments a write count in the database. After a commit with an unknown outcome, the store's copy of the count was one too low. The log follower opens the store again after its own failed writes, but this write was an intent. No commit could follow, because every further intent failed, and `checkConnection` accepts a count that is higher than expected.

A trial whose connection is reset has a smaller problem of the same kind: its transaction can stay open for a minute. That run had four write conflicts that fit this.

**Fix.** A write or trial that fails with `SOURCE_UNREACHABLE` makes `checkConnection` throw, as the PostgreSQL store's writer session already does. The node then opens the store again, which reads the count and aborts earlier transactions. Comparing the counts in `checkConnection` was rejected, because it would need the lock that a write holds.

**Test.** `ManagedWriteTest.needsReopeningAfterAWriteWithUnknownOutcome` and `needsReopeningAfterATrialThatMeetsAnAbandonedTransaction`.

**Cost.** The node is `recovering` for about a second after such a failure.
