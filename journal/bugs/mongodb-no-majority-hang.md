# Without a majority, queries on managed MongoDB hung

`mongo-http/mongodb-no-majority-hang`

**Found by** a model tester of the MongoDB and HTTP connectors.

**How it showed.** The secondary of a replica set with an arbiter was killed. From then on each query waited for its whole timeout and got 504, also with `allow_partial`, while the node was `ready`.

**Cause.** A read waits until the change stream, which shows only majority-committed writes, passes the primary's time. The checkpoint write that should end that wait itself waited 30 seconds for the majority, under a lock.

**Fix.** Checkpoints are written with `w: 1`. If the stream stands still for 4 seconds after such a write, the source is unreachable, and its node is `recovering`.

**Test.** `ReplicaSetFaultTest.readIsRefusedWhileWritesReachNoMajority`.

**Cost.** Secondaries that apply nothing for 4 seconds cause 503 instead of a wait.
