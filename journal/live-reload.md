# Loading a lost mirror again

## The problem

A source whose replicas had all lost their disks stayed `recovering`, although its database had every row. To make that rare, a mirror with one replica sent its first load through the commit log, and the log kept all of its changes until a backup. That copy took about 100 s of a first load of 171 s.

## Invariants

- **R1** A *reset* is one commit that empties all shards of a source, makes its mirror unavailable and clears its position. It is a capture request, so it is a compare-and-set like any other.
- **R2** A replica applies no commit below the last reset, and reads no snapshot below it. The log's state names that commit, so no expired record is needed to find it.
- **R3** No `_version` that was read before or during a load is current after it. The load gives headers its own number. For a source without headers, the version floor of all documents is raised between the load and the commit that makes the mirror available.
- **R4** No amendment that read a snapshot below a reset commits on its shards. A reset is an import, which has that rule.

```
 STREAMING ──every replica of a shard reports missing rows──> reset ──> LOADING, as for a new source
 replica: below the reset ──> delete the store ──> advance to the reset ──> catch up
```

A needless reset loses no data, because [the ledger](live-divergence.md) proves that the database has every amendment before the load begins. So the trigger is a plain poll of the replicas, every 2 s. A replica that is down prevents it.

## Choices

| Chosen | Rejected, and why |
|---|---|
| Empty all shards, and run the first load | Emptying the lost shard and resynchronizing keeps the other shards' snapshots, but sends every row through the log as an insert, at 50,000 rows a second |
| Two commits | One import that replaces the rows would have to be staged in the store that it deletes |
| Never log a first load | Logging small ones would save their reload, but keeps two ways to recover |

The cost is that an only replica's lost disk now expires snapshots and raises versions, where a replay from the log did neither.

## Checks

`CaptureSimulation` resets at random, beside amendments and competing nodes. It does not model the replicas, which use the state for baselines that `ReplicaSimulation` covers. `LiveRecoveryTest` erases one of two shards, and both replicas of a partition.
