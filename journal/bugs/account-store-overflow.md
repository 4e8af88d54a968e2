# More than 32 MiB of accounts stopped the cluster for good

`access/account-store-overflow`. Found by a model tester of the access area.

**How it showed.** The 42nd user with a row filter of 800 KB got 413, but was committed. From then on every query and every account change got 413, also after a restart.

**Cause.** The commit log accepted a metadata map of any size, and returned it in one message, which is limited to 32 MiB. Queries and changes both read the map first.

**Fix.** The map is read in pages of 8 MiB. Each page names its exact version, and the client starts again if two differ. Concurrent readers of one client share a read. So a cluster that is already over the limit works again. An account change that grows the map beyond 32 MiB is refused before it is proposed; the update is conditional on the version that was measured, so concurrent changes cannot pass the limit together. The check is not in the state machine, because old log entries must replay as they did, and the cluster's own entries must never be refused.

**Test.** `CommitLogNodeTest.readsAndShrinksMetadataThatExceedsOneMessage`, `AuthenticatorTest.refusesOnlyGrowthBeyondTheSizeLimit`. A cluster that commit 77807e3b had stopped this way also started under the fix, answered queries, and accepted a new user after a deletion.

**Cost and limits.** The query has a new wire format. No stored format changes. Every node still reads the whole map after each change.
