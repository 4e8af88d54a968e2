# MongoDB was read from a secondary after a failover

`mongo-http/mongodb-single-host-reads-secondary`

**Found by** a model tester of the MongoDB and HTTP stores.

**How it showed.** The URL named one member and no `replicaSet`. The member stepped down and stopped replicating. 15 s after a majority had acknowledged an update, a complete answer had the old value.

**Cause.** On a direct connection the driver ignores the read preference.

**Fix.** A read-only subquery requires `isWritablePrimary`, and otherwise gets `SOURCE_UNREACHABLE` with a hint at `replicaSet`. Discovering the set instead would connect to hosts that the operator did not name, and may not reach. A managed source is unchanged: its amendments get 503 until the member is primary again.

**Test.** `ReplicaSetTest.doesNotReadFromASecondary`.

**Cost.** A URL that names a secondary on purpose no longer works.
