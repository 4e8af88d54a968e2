# After a power loss had ended, the first requests failed

**Id:** `known/read-fails-after-power-loss`

**Found by** a fault test on several machines, and admitted in the manual. A model tester of the known defects reproduced it on one machine.

**How it showed.** A shard's only replica was killed while its packets were dropped, so that no FIN or RST reached the mediator. Three seconds after it was `ready` again, a read of all documents got 503, a second was cut off after 12.6 MB, and the third succeeded.

**Cause.** A connection sends pings only while it has calls. The idle interactive and bulk connections each looked open until their next call was reset.

**Fix.** After a second without traffic, `ClientConnection` sends a ping first and holds the calls until the answer. If the connection fails instead, the calls move to a new one. They were never sent, so this is safe for writes and streams too, and it covers every user of `Peer`.

Retrying a read after a reset would not have covered amendments, imports and file copies. Pinging idle connections in the background would have marked every paused node as unreachable, also when no request needs it.

**Test.** `ReconnectionTest.firstCallAfterAPowerLossSucceedsAndRunsOnce`, which fails on all three lanes without the fix.

**Cost.** One more round trip for the first call on a connection that was idle for over a second.
