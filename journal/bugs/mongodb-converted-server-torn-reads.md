# Documents were torn after a standalone MongoDB server became a replica set

`clients/mongodb-converted-server-torn-reads`

**Found by** a model tester of the clients and connectors.

**How it showed.** A read-only source attached a standalone server. Its owner converted it to a replica set, and updated a header and an item in each transaction. The source node reconnected, and 217 of 500 answers had the header and the item of different transactions, until the node was restarted.

**Cause.** The store decided once, when it was opened, whether the server can read snapshots, and a read-only store stays open through an outage. It also decided by `$clusterTime` in the reply to `hello`, which a server with authentication omits just after its start.

**Fix.** `Database.supportsSnapshots` decides by the server's role. `MongoStore` caches only a positive result, until a subquery fails, and otherwise decides from the `hello` that each subquery already sends. The script then saw 0 of 500 torn.

**Test.** `SnapshotSupportTest`, whose two cases failed without the fix: a converted server, and a capped collection that is replaced.

**Wrong guess.** The test first expected a snapshot read to fail once the collection was capped again. The tested server answers it, so the store keeps its snapshots.

**Cost.** With a capped collection on a replica set, each subquery sends up to one `listCollections` for each fragment.
