# A node that started before its authenticated MongoDB server returned torn documents

`clients/mongodb-restart-disables-snapshots`

**Found by** a model tester of the clients area.

**How it showed.** The node of a read-only source started while its replica set, which required authentication, was down. Once the server was up, the owner updated a header and an item in each transaction, and 65 to 78 of 100 answers mixed two transactions. None did if the node started 5 s after the server.

**Cause.** The store decided once, from `$clusterTime` in the reply to `hello`, whether to read snapshots. Such a server omits that field just after its start.

**Fix and cost.** Those of [the converted server](mongodb-converted-server-torn-reads.md). The script then saw no torn document in 100 reads after each of 8 restarts.

**Test.** `SnapshotSupportTest` covers the repeated decision. No test in the suite reaches the interval without `$clusterTime` for a read-only source.
