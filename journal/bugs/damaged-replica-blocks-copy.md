# Damage in one replica's manifest stopped the replica that copied it

`storage/damaged-replica-blocks-copy`

**Found by** a model tester of the storage area.

**How it showed.** A bit was flipped in a table file of the first of three replicas. The third, started empty, copied that file and exited at every start, while the first stayed ready.

**Cause.** Only segments were verified, and only by the receiver. The daily scrub omitted the manifest and staged segments.

**Fix.** The sender verifies the manifest's checkpoint before it sends anything. A receiver that finds a damaged segment asks the sender to verify its store, and tries the next replica. The scrub covers all files, and a node that has found damage exits even if it gets no requests.

**Test.** `DirectoryIntegrityTest.damagedReplicaStops...` and `SilentDamageTest.scrubFindsDamageInTheManifest`.

**Cost.** None.
