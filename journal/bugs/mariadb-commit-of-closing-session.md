# MariaDB confirmed an `XA COMMIT` that it did not perform

**Found by** a model tester of MySQL sources, in about one of a thousand connection resets.

**How it showed.** The mirror had an amendment, the database did not, and its rows stayed locked although `XA RECOVER` listed nothing.

**Cause.** A race in the server, as inferred from its behaviour: the transaction of a closing session can be named before InnoDB has detached it. docfed repeated its commit at exactly that moment.

**Fix.** The preparing session holds a user-level lock. Any other session sends `XA COMMIT` or `XA ROLLBACK` only a second after it has seen that lock free. A delay is no proof, so capture also [reads each echo's entry](live-loss-unnoticed-while-streaming.md): a commit without effect makes the source diverge.

**Cost.** After a broken connection, an amendment's rows stay locked for a second longer.

**Test.** `WriterSessionTest.commitsAnotherSessionsTransactionOnlyAfterMariaDbHasDetachedIt` checks the order of the statements. It cannot force the server's race.
