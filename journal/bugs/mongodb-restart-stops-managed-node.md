# A restart of a MongoDB server with authentication made the managed source's node exit

`clients/mongodb-restart-stops-managed-node`

**Found by** a model tester of the clients and connectors.

**How it showed.** A replica set with `--keyFile` was killed and restarted. Within a few restarts, the source node exited with `its store failed, so repair or empty its disk and restart it: Cannot read field "value" because "ts" is null`.

**Cause.** Such a server at first omits the cluster time and the operation time from its replies. `WriteMonitor` compared a null time, and the `NullPointerException` counted as a failed store.

**Fix.** A reply without a time makes the source unreachable, so the node retries. `ShardMajorityWait` had the same assumption about a router's replies, and uses the same check. That case was not reproduced.

**Test.** `WriteMonitorTest`, which failed with the same exception without the fix.

**Cost.** None.
