# Recovering a log node, and keeping a leader

## Old and empty disks

Raft assumes that a node remembers its votes and entries. SOFAJRaft formats an empty directory and rejoins under the old name. With one lagging member, that majority elects
a leader without an acknowledged commit. `CommitLogNodeTest` builds exactly this case.

| option | why not |
|---|---|
| Detect the lost disk with a marker file | An old disk has the marker too. |
| Rejoin as a learner, through a membership change | It needs a leader, so a restart of all nodes deadlocks. |
| Refuse every vote until the own log has caught up | After a full restart only the node with the longest log may vote, and one is no majority. |
| **Vote as if holding what the others hold** | Chosen. |

The node asks both others for their term and log end, and treats the maximum as a floor. Since Raft's messages pass through our transport, the
rule is a filter on them (`RecoveryGate`), and JRaft is unchanged. The price: with one node down, a second cannot rejoin after a restart.

Two details are easy to miss. A leader must report entries that are not yet on its own disk, because it counts acknowledgements for them. And a
refused pre-vote must carry the floor's term, or the candidate repeats the same term for ever.

Reading JRaft 1.4.1 showed that `syncMeta` is off by default, so votes are not fsynced, and that the directory of copied snapshot files is not synced.

## What the simulation found

- **Snapshots expired early** (seed 134 at the time, after 91 s). Retention counted from an entry's proposal time, but after an outage an entry commits long after
  that. Entries now carry the last commit that the leader had applied.
- **A stall** (seed 871). Recovering members ignored an outdated leader, which never learned of the newer term, while nobody else had a log that allowed them to stand.
  JRaft would have stepped down by itself, but they now answer with the term.

After both fixes, 10,000 seeds passed in 24 s.

## Elections that never end

A 400 ms election timeout gives a failover under a second. Then a benchmark on the overloaded machine had no leader for many seconds. An election takes about six fsyncs
in series, and any delay beyond the timeout starts the next one. With 150 ms added to each fsync through `LD_PRELOAD`:

| timeout | result |
|---|---|
| fixed | No node ready in 90 s, after 172 candidacies |
| doubled after three terms without a stable leader | Ready 15 s after the processes started, in term 7 |

A longer fixed timeout would break the 2 s bound on failover. Backing off whenever there is no leader would slow the recovery from an ordinary outage, so only new terms count.

JRaft also gives a heartbeat only 200 ms, and then resends the entries in flight. Calls now get 5 s. That change was not measured alone.

When the machine starved the nodes for longer than the timeout, the leader still stepped down. In the runs with slow fsyncs, with two shared cores, and at a load
average of 150, 2,000 commits/s then piled up and some timed out after 5 s. It now [keeps its term for 5 s](bugs/starved-leader-steps-down.md).

## The archive

The plan was an archive trimmed at the last backup, and a separate history kept for good. Both hold the same rows, so there is one archive that is never trimmed, and
backups need no coordination with the log. It has no write-ahead log, since the Raft log is one. The cost is that a far-behind member copies all of it.

## The resulting design

### Guarantees

| guarantee | mechanism | test |
|---|---|---|
| A snapshot includes every write acknowledged before it was asked for. | The client asks the leader and one more member in parallel. The leader's answer counts only if neither has seen a later term. No clock is involved. | `ProcessFaultTest`, `SimulationTest` |
| An acknowledged commit survives any crashes, and one old or empty disk at a time. | Entries are fsynced on two nodes. A restarted node recovers before it takes part. | `CommitLogNodeTest`, `SimulationTest` |
| An amendment id commits at most once, and an abort is final. | Ids and abort epochs are part of the replicated state. | `CommitLogTest`, `SimulationTest` |
| A snapshot stays readable for 10 minutes after it is superseded. | Each leader continues the log's own clock with its monotonic one. Wall clocks expire nothing. | `CommitLogTest`, `SimulationTest` |
| A log that lost or replaced commits is refused. | Each commit has a checksum over all before it. Sources store theirs, and a mediator remembers its own while it runs. | `CommitLogNodeTest` |

The leader appends at once up to 300 proposals a second, and in bursts 10 ms apart from 500.
Callers on one mediator share snapshot reads, and never join one that is already in flight.
Sources and materialized views follow the log by long polling, and a commit wakes only the followers of its shards or its id range. A snapshot carries the ids of the last 2,048 commits, so a view waits only for those in its range.

### Recovery

A node cannot know whether its disk is current, so after every start it asks both other members for their
term and log end. Until both have answered, it takes no part. From then on it:

- never votes or stands in a term that either had seen, and accepts no leader of an earlier one;
- supports only a candidate whose log reaches the later of the two log ends, and so stands only once its own does;
- reports `recovering` until its own log reaches that end and it knows a leader.

None of this needs a leader, so a restart of all three nodes recovers too. **It has one cost:** while one node is down,
a second that restarts cannot rejoin, and the log is unavailable until the first is started, with any disk or none.
In a rolling restart, wait until each node is ready.

| event | what happens | what to do |
|---|---|---|
| The leader is killed, paused or cut off | Another is elected in about a second, and clients retry for up to 5 s. | Nothing. |
| Elections keep failing on a starved machine or a slow disk | The election timeout doubles from 0.4 s up to 6.4 s, and halves after every 10 stable seconds. | Give the nodes their own cores and disks. |
| A write fails, or a checksum does not match | The node names the file and exits. Every start verifies all of `raft-log`. | Free space, or empty a corrupt directory. Then start it. |
| A directory is old or empty | The node catches up from the leader's log or a copy of its archive. | Nothing. |
| All three directories are lost | Sources and running mediators refuse the new log. | Restore a backup. |

Members are identified by name, so their addresses can change. Later entries let [the members change](log-membership.md), [shorten the failover](log-failover.md) and [trim the archive](log-retention.md).

### Simulation

`SimulationTest` runs the real state machine, quorum read, recovery rules and encodings on virtual time, with models of the mediators and
sources. A textbook Raft stands in for SOFAJRaft, whose threads cannot be scheduled; the other tests cover the real one. Each seed injects 40 faults and
repairs: crashes that lose unsynced writes, full restarts, old and empty disks, pauses, one-way and two-way partitions, lost, late and duplicated messages,
and wrong clocks. The test also removes three protections in turn, and checks that each removal is caught.

```sh
./docfed test -pl docfed-commit-log -am -Dtest=SimulationTest -Ddocfed.simulation.seeds=10000
```
