# The replica's life cycle as a state machine

## Problem

`LogFollower` had 600 lines and 12 collaborators. It applied commits, chose how to recover, regenerated imports, expired old data and decided readiness. Its state was three fields (`readySnapshot`, `needsReopen`, `mayLackReservations`) and the order of six checks in one method. Nothing could test that order without a cluster. Reasons were English text, on which `docfed cluster up` branched in four places.

## Invariants

While a managed replica answers:

1. The log contains its store's position, and the node knows that position.
2. Its store has the rows that the log gives that position.
3. It has applied the shard's last commit as of a quorum read since its store was opened.
4. It has a baseline after the last replaced mapping.
5. It has passed every `ReadinessCheck` with this store, and no write that an earlier store acknowledged can commit.

In every state, it applies no commit below a [baseline](rebaseline.md) that it knows of. Once faults end, and an operator has done what the reasons say, every replica becomes ready.

## Design

`ReplicaStateMachine` lists the states and transitions. It gets an event and the applied commit, and returns the next state, a reason and a delay. `ReplicaLifecycle` does each state's work through `ReplicaBootstrapper` and `CommitApplier`. A reason has a `StatusReason.Code`.

| Option | Result |
|---|---|
| A `Waiting` state for each retry | Rejected: a ready replica keeps answering while the log is unavailable, so the delay belongs to the transition. |
| A reason in each state | Rejected: a refused replica passes through three states at each retry, and its reason would alternate with "catching up". A transition replaces the reason only if it has one. |
| Verify the position by the first page of commits, as before | Replaced by `containsPosition`. That page waits up to 500 ms for a commit, which delayed every start of a current replica. |

## Simulation

`ReplicaSimulation` runs three machines against a model of the log and the stores, for 200 seeds of 1,500 faulty steps. It injects crashes, old, empty and foreign disks, lost responses after a write, an unavailable log, interrupted copies, restores of the log, replaced mappings and rebaselines. It takes 2 s.

It catches each of six injected defects: a replay across a baseline, an ignored replaced mapping, a trusted old disk, an ignored divergence, accepted foreign rows, and a store that stays open after a failed write. It found no defect in the machine itself.

The model replaces the work of each state, so the simulation says nothing about the checksums, the copy protocol or the stores. The system tests cover those.
