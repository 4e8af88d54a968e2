# A source whose database completed no write stayed `ready`

**Id:** `core/stalled-database-stays-ready`.

**Found by** a model tester of the core.

**How it showed.** The file system of a managed PostgreSQL database was frozen between an amendment's prepare and its commit. The source had one replica, whose own disk was healthy. A lookup of another document waited for 30 s and got 504 without a source's name, also with `allow_partial`, and the node was shown as `ready`. With an absent synchronous standby, each amendment got 503 after 10 s, while the node was `ready` too.

**Cause.** `ProgressMonitor` probed only the node's own directory. The store's `Watchdog` accepts any reply of the server as proof that it works.

**Fix.** The monitor's probe also calls `Store.probeWrites`. On PostgreSQL, once some work has run for a second, `WriteProbe` commits a `FOR KEY SHARE` lock on the state row through a new connection. That waits for the WAL and the standbys, changes nothing, and does not wait for the writer. If neither the work nor the probe ends within 10 s, the node is stalled. The script's reads now end after 11 s, with a 503 that names the source or a partial answer, and the node is `recovering`.

**Test.** `WriteProbeTest.blocksWhileTheDatabaseCompletesNoCommit`, seen to fail without the fix. `returnsDuringASlowWrite` checks that a slow write is no stall.

**Cost.** During work that takes over a second, a PostgreSQL source opens one short connection every second or two. Speed was not measured.

**MongoDB** had the same gap. Its probe is an update that matches no document, with the majority write concern, at most twice a second while the store is in use. `ReplicaSetFaultTest.writeProbeBlocksWhileTheServerCompletesNoWrite` shows it under `fsyncLock`, and was seen to fail without the fix. A frozen file system was not tried on MongoDB.
