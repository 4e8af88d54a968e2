# Replica placement

## Problem

At 200 machines, one fails every few days. A replacement had to take the dead machine's name, because the plan threw its authority's key away. Adding a replica meant editing `cluster.yaml` on two machines, and kept `cluster apply` running for the whole copy: its death discarded the copy. Every change of a shard's replicas also reopened the stores of all the others at the same moment.

## Design

The *placement* is one entry of the log's metadata: the hosts, the running moves and the retired nodes. The [definition](cluster-definition.md) still has the members, so its invariants cover every request. An agent on each machine makes its processes match both. The controller is a function from one observation to the next placement and, at times, the next definition.

| State of a move | Event | Next state |
|---|---|---|
| copying | its learner is current | promoting, marked with the next version v |
| copying | its reason has ended, its learner has failed, or an operator cancels it | gone; the learner is retired |
| promoting | the learner votes that it has every import, and the log accepts v | applied; the replaced node is retired |
| promoting | another change takes v | copying |
| promoting | it should be cancelled | the controller commits v without a change, and then as above |
| retired node | two members, or the only one, are current under a definition without it | deletable |
| deletable node | its agent reports that it is gone | forgotten, and its port is free |

## Invariants

- **P1** A learner is in no topology but its own. No read, write quorum or copy uses it.
- **P2** Some member of each shard holds every import. A member leaves only in a version that a current learner or remaining member has voted for, and the log refuses that version if an import follows the vote. The log itself has the amendments. A baseline and the first load of a mirror count as imports.
- **P3** No member's files are deleted. A learner is retired only by a write that finds its move unmarked, or marked with a version that is taken. A definition adds it only with the marked version. Names are not reused.
- **P4** A learner starts only on a host that may hold its source, and has no other node of its shard.
- **P5** Each write is a compare-and-set, on the placement's revision or on the definition's version. So the election of the controller is needed only for progress, and a clock only decides when to act.
- **P6** The controller starts a copy only while fewer than `max_copies` run, and one for each target.

P2 does not survive the loss of a learner's disk between its vote and the activation, if it is the shard's only whole copy besides the one that it replaces. The replaced node then keeps its files, because no member becomes current, and [returns as a learner](bugs/move-leaves-no-current-member.md).

## Options

| Question | Option | Outcome |
|---|---|---|
| Where learners are recorded | A proposal, as `cluster apply` does | Rejected. There is one at a time, it blocks schema changes for hours, and its coordinator's death discards the copy. |
| | In the definition | Rejected. It needs no mark, but doubles the versions, each of which interrupts imports and transactions. Joins and drains would be versions too. |
| | In the metadata, with a mark for the promotion | Chosen. Without the mark, a paused controller could activate a learner that was cancelled and deleted meanwhile; the simulation finds that. |
| What runs a new replica | One process that opens several stores | Not built. Memory limits are for each process, and one shard's failure would take the others down. |
| | An agent that starts processes | Chosen. It costs one small JVM on each machine. |
| Who is the controller | A lease in the metadata | Rejected. Each renewal makes every client read the whole map. |
| | A name in the metadata, which the others ping | Chosen. An agent that is deposed doubles its timeout, so two that cannot reach each other settle. |
| How files follow the moves | The agent rewrites `cluster.yaml` | Rejected. It would overwrite an operator's edit, and the administrator's directory has no agent. |
| | A file of differences beside it | Chosen. Without it, an `apply` from an old file would undo every repair. |
| What the vote depends on | No later create or import, as before | Replaced by no later import. Under steady creates, each attempt raced the next create. |
| What an upgrade executes | A path in the request | Rejected. Any holder of the cluster secret could then choose a program on another authority's machine. |
| | The launcher by which the agent was started | Chosen. |

## Simulation

`PlacementSimulation` runs the controller and the operators' requests on three observers at once, for 200 seeds of 3,000 steps. Observations are stale and sometimes wrong, every write and vote is delayed, controllers crash, hosts go down, disks become old or empty, and imports reach only a majority. It checks P2 to P4 and P6 after each step. Then the faults end, every shard must be spread over the sites with nothing left over, and one host dies for good and must be replaced.

It catches three injected defects: an ignored import after the vote, a promotion without a vote, and a cancellation that ignores the mark. It found no defect in the controller. Agents, the election and the rollouts are not simulated; `PlacementControllerTest` and `PlacementTest` cover them.

## A switch without a pause

The first moves worked, and stalled every search for 0.4 to 1.1 s. A version made each mediator and view node build a new runtime: it stopped the view threads (100 ms), opened new TLS connections to every node, and lost its plans and caches, while each node parsed the federation again. It also failed running imports and backups, and made every live mirror stale until its capture had restarted.

| Option | Outcome |
|---|---|
| Speed up each of those steps | Not built. The handshakes alone grow with mediators times nodes. |
| Let reads ignore such a version | Not built. The head would need a second version, and writes would still wait. |
| **Adopt it in place** | Chosen. A version with the same federation, ranges and shards only replaces the replica lists, and then advances the binding. Readers of the head wait for that instead of failing. |

That needed four rules, because the bound log client had been what protected writes:

- The version is still a fence, so an amendment that was prepared on the old replicas starts again. A source therefore accepts the previous version's prepares for 10 s. Otherwise the mediator, whose binding has advanced, takes the refusal for an outage.
- An import checks, before its commit and after each fence, that a majority of the present replicas holds each part that the log lacks. A first attempt kept the old path while an import ran in the mediator, which was safe, but failed the import.
- A learner gets no staged documents. Under one import a second it would copy the shard forever, so such a shard's imports go through the log.
- A removed node advances too, and closes 5 s after its last subquery, import or export.

Five hosts on four cores of a busy machine, 500,000 dossiers, 150 searches and 20 amendments a second, one run each. A window runs from the command's start to 5 s after its end, and includes the learner's start and copy on the same cores. No request failed in either run.

| Window | New runtime: p99, slowest | In place: p99, slowest |
|---|--:|--:|
| none | 15, 25 ms (a separate run) | 45, 74 ms |
| add a replica (the processes' first version) | 912, 1,144 ms | 121, 311 ms |
| retire it | 522, 688 ms | 45, 126 ms |
| move the largest source | 415, 594 ms | 30, 108 ms |
| move a view replica | 385, 579 ms | 30, 83 ms |

From the commit to a mediator's adoption took 11 to 14 ms, and 181 ms the first time, when its classes were loaded.

## The commit log's members

A member is moved like a replica, but its promotion is the log's [own change of members](log-membership.md), which has no version to mark. A promotion ends early only if the learner has failed. If the learner becomes a member at just that moment, it is a dead member like any other, and is replaced. If another member dies during a move, the log refuses to give up a responsive one, and the move then blocked the repair forever. Its learner now replaces the dead member instead. Cancelling it was rejected: a learner that is stopped just as the log adds it would leave one member of three. The placement keeps every such move, so that a cluster file of any age can be brought to the present members.

## Runs on separate processes

- `PlacementTest` has four network namespaces and TLS. It joins a machine, renews the certificates, kills a site and then the controller, brings the site back with its old disk, and drains the new machine, under recorded traffic of which no request may fail. Its first run found that `cluster start` on the returning machine reported an error, because the agent stopped the replaced nodes while the command watched them.
- Five random requests under `docfed verify`, each followed by a killed controller or a killed and emptied learner: four completed unaided and one was refused, with no violation in 12,825 operations. Four requests got no response, all in the cold first ten seconds, before any move.
- The loss of a machine with three replicas, beside a spare, under `docfed bench` at 60 searches a second: no miss, and a p99 of 169 ms against 218 ms before it, on four overloaded cores.
- An upgrade under that traffic missed its target there: 7 of 7,849 searches and 83 of 2,598 amendments took over 10 s or stayed pending, and none was wrong. Up to seven JVMs started at once on the cores that all five hosts shared. It was not repeated on separate machines.
- An upgrade of five hosts took 137 s on four overloaded cores. With a repair timeout of 10 s, the slow restarts started six repairs, and each was rolled back when its replica returned.
- A backup ran across a move, and a member of the log moved afterwards. `restore --all` brought back the earlier members. `cluster status --wait` then waited for the later member, which it had read before the log answered; it now follows the placement.
- The first replacement of a dead mediator never ended. Its learner was added to its own topology twice, and exited. No run had added a mediator through the controller before, so `cluster join` with that role failed too.
- After all members of the log had moved, a machine that was reinstalled from its plan never rejoined. An agent or a command that cannot reach the log now asks up to four other agents. Only one that has just read the log answers, so two outdated machines cannot mislead each other.

## A rolling upgrade

The cluster of the [splits' measurements](shard-splits.md#measurements) was upgraded from a build with feature level 1 to one with level 2, under `docfed bench` at 60 searches a second. The level rose by itself, and a shard was split afterwards. One run each, with a usual p99 of about 30 ms.

| Build | Length | Failed searches | p99 | Slowest |
|---|--:|--:|--:|--:|
| first | 117 s | 4 of 7,265 | 1,703 ms | 4.1 s |
| a starting mediator holds its first requests, and restarts after its machine's other nodes | 100 s | 0 of 6,216 | 938 ms | 1.8 s |

The failures were refusals by a mediator that listened before it had read the definition. The p99 still misses its target. All hosts share four cores here, and the driver sends to a mediator that is still warming up. It was not repeated on separate machines.

Adding a replica of a 16 MB shard to that cluster gave a p99 of 19 ms, against 12 to 21 ms around it, and 84 ms at most.
