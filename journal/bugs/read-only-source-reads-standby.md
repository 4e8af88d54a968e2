# A read-only source stayed on a standby

**Found by** a model tester who read the JDBC driver's documentation.

**How it showed.** The URL listed a primary and its standby. After one restart of the primary, 20 of 20 complete answers had a value that the primary had replaced 15 s earlier.

**Cause.** The driver's `targetServerType` defaults to `any`, and the pool keeps its connections. A URL with one host had the same fault once that server returned from a failover as a standby.

**Fix.** Several hosts mean the primary, unless the URL has a `targetServerType`. The driver recognizes a primary by `transaction_read_only`, which would exclude every server for a role with `default_transaction_read_only`, so a read-only source clears that until it has connected. `StandbyGuard` refuses every session on a standby unless the URL has a `targetServerType`.

**Test.** `StandbyTest`, whose three cases failed without the fix.

**A first fix** accepted a host that had been a standby from the start, and recorded primaries in the node's directory. A node with a new directory then read a former primary. A URL that means a standby must now say so. `readsAStandbyThatTheUrlChooses` failed with that first fix.
