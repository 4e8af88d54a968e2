# A managed MongoDB source did not follow a failover to a discovered member

`clients/mongodb-failover-forgets-members`

**Found by** a model tester of the clients area.

**How it showed.** `url` named only the primary of a replica set of three, with `replicaSet`. That member was killed. The others elected a primary and accepted writes, but the node stayed `recovering`, and 0 of 82 queries succeeded in 45 s. A read-only source recovered, and so did a managed one whose `url` listed all members.

**Cause.** A node reopens a managed store after a transient failure. The new `MongoClient` knew only the hosts of `url`.

**Fix.** `DiscoveredMembers` keeps the members that the last primary reported, for each URL in the process, and adds them to the next client's seeds. That client requires the same replica set name. Direct connections, routers and `mongodb+srv` are unchanged. In the same case 63 of 74 queries then succeeded, and 62 of 81 with all members in `url`.

**Test.** `DiscoveredMembersTest`, whose second connection timed out before the fix.

**Cost.** A node must be restarted after its replica set is renamed. The members are not saved, so a starting node still needs one of the hosts of `url`.
