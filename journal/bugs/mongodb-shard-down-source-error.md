# A lost MongoDB shard gave 502 and no partial answer

`clients/mongodb-shard-down-source-error`

**Found by** a model tester of the clients and connectors.

**How it showed.** A shard behind `mongos` was killed. After 15 s, a query with `allow_partial` got `SOURCE_ERROR` with MongoDB's code 133.

**Cause.** The router reports a lost shard as a command error, whose codes `Database.TRANSIENT_CODES` lacked.

**Fix.** Those codes mean `SOURCE_UNREACHABLE`. Only 133 was observed. The router still takes 15 s to give up, so a query with a shorter timeout gets `TIMEOUT`.

**Test.** `ReplicaSetTest.isUnreachableWhileARouterFindsNoPrimaryOfAShard`.

**Cost.** None.
