# The cost of an amendment

## Problem

There is one amendment for every ten searches, and bursts of 2,000 a second, about 140 of them on one document.

## Group commit

One commit alone costs the three log nodes about 3 ms of CPU on this virtual machine. By thread at 200 commits/s: 33% in the fsyncs,
28% in the event loops, 23% in applying. Nearly all of it is paid for each burst, not for each entry. So the leader passes proposals to Raft at
most once in 4 ms, unless it was idle.

`CommitLogBenchmark writes`, both variants at the same time, load average 61:

| variant | p50 ms at 200/s | cores in 3 nodes | p50 ms at 2,000/s | p99 ms | cores in 3 nodes |
|---|--:|--:|--:|--:|--:|
| unpaced | 2.5 | 0.61 | 2.6 | 28 | 2.44 |
| paced | 3.6 | 0.62 | 6.2 | 31 | 1.33 |

Two more pairs ran at a load average near 150. In three of those four runs operations timed out, and the fourth had a p50 of 1.9 s
(see [log-recovery.md](log-recovery.md)). So this is one clean pair. Pacing gains nothing at 200/s. It stays for the bursts, where 3.6 ms is cheap against a bound of 50.

## Hot documents

With optimistic commits, concurrent amendments of one document all retry but one. Options:

- **A lease for each document at the leader.** Fair, but an amendment waits for a round of every other mediator. Not built.
- **Always route to an owner.** It adds a hop to every amendment for the sake of a few documents. Not built.
- **A queue for each document, and routing after a conflict.** Chosen. Requests that arrive during a batch form the next one, each computed on the
  result of the one before.

A batch is one Raft entry, and each member needs its own version. That is why commit numbers are a dense counter and not Raft indexes, as first planned.

## Epochs

The plan had an epoch for each amendment id, read before the amendment starts: one more call. Instead the log counts all aborts, each snapshot read returns that
count, and an abort stores it under its id. Stored aborts can then expire, because the log refuses any epoch older than the horizon.

## Large documents

Sources need not filter on item keys, so the coordinator fetches *after* the key below the one that it needs. Creates are parsed in one pass into a spool file,
and drops page through the items. Both prepare and upload 256 KiB at a time.

## What is left

At 2,000/s on 33 sources, all nodes together spent 6.1 to 6.8 ms of CPU on an amendment (sources 3.6 to 4.1, mediators 1.5 to 1.8, log 1.0), with the JIT still active. An id does not reveal
its port, so a create, and any amendment whose document is not among the 100,000 that the mediator remembers, asked all 30.

The coordinator now takes a `LocationHint` from the cached views. On 16 cores the CPU for an amendment went from 6.8 to 5.0 ms (sources 4.6 to 3.3). That is one run each, and the second was
starved of CPU and so batched more: the gain is probable, not established. Without a view that holds the document, and for every create, all 30 are still asked.

No run had a quiet machine, and none reached a p99 of 50 ms. Reading items in parallel with the header would save one round trip.

## A second profile

2,000 amendments/s and 500 searches/s on 500,000 dossiers, with 2 mediators and 2 replicas of `tariff` and `treasury`, on 16 shared cores. All nodes used 8.5 cores:

| nodes | cores | largest parts |
|---|--:|---|
| 30 ports | 2.8 | event loops 1.5, intents 0.5, following the log 0.4 |
| mediators | 2.0 | requests 0.75, calls to sources 0.4, cached views 0.3 |
| other sources | 2.0 | event loops 0.6, intents 0.45, flushes and merges 0.4 |
| log | 1.35 | event loops 0.35, followers' polls 0.3, applying 0.3 |

No method stands out: most of it is system calls and wake-ups. The leader was the exception, and is the one node that cannot be scaled out. Two changes:

- The newest 4,096 commits stay in memory. A poll had opened a RocksDB iterator, and every snapshot read had fetched a record to check its position.
- A mediator's cached views share one poll. Each had its own.

Together they took answering polls from 20.5% to 5.8% of the leader's CPU, and the position check from 3.5% to 0.1%. **Total CPU did not fall** (8.5 cores before, 9.0 after, one run
each). The second run had a quieter machine, and so probably smaller batches. For the same reason its p99 of 43 ms, against 469 ms, is not a gain of these changes.

One further run, beside 1,500 searches/s, had a p99 of 49.6 ms (67 ms for the hottest document) on 9.2 cores, and 606 ms in its first 10 s, just after a rolling restart.

## A third profile

1 million dossiers with views, 1,000 searches/s, with and without 300 amendments/s, twice each, at a load average of 55 to 70. CPU is from each thread's `schedstat`, without the compilers.
A search cost 2.9 to 3.2 ms, and an amendment 12 to 13 ms more, so amendments are 27 to 31% of the main job.

| nodes | ms for an amendment |
|---|--:|
| 30 ports | 3.7 |
| log | 3.2 |
| mediator, with its view follower | 2.2 |
| tariff, two replicas | 1.9 |
| treasury and lab | 1.0 |

An amendment caused 70 to 80 thread wake-ups, and no method stood out. A port's follower takes three times as long as the tariff's for one commit, probably because 30 processes with a few calls a second each stay cold.

| change | its own effect |
|---|---|
| A create of an id above the largest at a recent snapshot asks no port, and commits with that snapshot | 30 calls fewer for a tenth of the amendments. It was rejected earlier because a create would succeed while a port is down; it now applies only while all ports are reachable. The profile above already includes it |
| The leader answers a poll on the thread that applied the commit, and ends all idle polls with one timer | The leader's virtual threads, 0.56 ms and 9.5 wake-ups for an amendment, are gone |
| Bursts are 10 ms apart while proposals overlap, and embedded sources apply a page in one write | Fewer wake-ups, for up to 6 ms more latency. A client that waits for each commit never causes the longer interval |

Amendments alone at 300/s, alternating, each 25 s after a start, at a load average of 90 to 240:

| build | CPU ms, all nodes | wake-ups |
|---|---|---|
| before the last two changes | 17.1, 12.6, 11.8 | 108, 113, 86 |
| with the polls | 13.7, 13.8, 13.9 | 97, 106, 105 |
| with both | 12.2, 13.2, 11.9 | 76, 95, 73 |

**A gain in total CPU is not established.** A starved machine batches by itself, which varies more than these changes do. Wake-ups fell by about a fifth.

Not built: remembering a hot document's rows in the mediator, and committing with the snapshot at which they were read. By estimate it saves the reads of half of the amendments, about 7% of their CPU.

## A fourth profile

Amendments alone at 450/s on 1 million dossiers, with 4 mediators and 2 view nodes, at a load average of 48. Thread times and async-profiler with kernel frames, one run, without the compilers:

| nodes | CPU ms an amendment | wake-ups | largest parts |
|---|--:|--:|---|
| 30 ports | 2.6 | 13.5 | event loop 1.2, follower 0.6, intent writer 0.6, of which a third is the fsync |
| tariff, treasury, lab | 1.7 | 13.6 | event loops 0.6, intent writers 0.6 |
| log | 2.0 | 16.4 | event loops 0.7, applying 0.5, appending 0.4 |
| mediators | 3.5 | 41 | carriers 1.6, event loops 1.1, audit 0.3. Idle timers and wake-ups count in full here; beside searches it is about 1.1 |
| view nodes | 1.3 | 8.3 | follower 0.5, flushes and merges 0.2 |

The profile is flat. A port's samples are 34% Java, 33% kernel, 20% native code and 13% compiler, and no Java method has over 2% of them. A port is woken three times for an amendment: the read, the prepare and the commit. Only fewer messages would help, and **none of these options was worth its cost, so the CPU was not reduced**:

| option | gain, of an amendment's CPU | why not |
|---|---|---|
| Flush intents at most every 5 ms, above 200 prepares/s at a node | Built. At 500/s, the tariff's and the treasury's wake-ups fell from 5.5 and 5.0 to 4.0 and 3.8, of 81 in all. Their intent writers saved 0.08 ms, under 1%, in one pair of runs | It adds 2.5 ms to each amendment in a burst |
| Keep a hot document's rows in the mediator | 5%, estimated | A second copy of the rows from which commits are computed |
| Push commits to followers instead of answering polls | 6%, estimated | Streams need their own detection of a changed leader, and a slow follower would lose its batching |
| Bursts 20 ms apart | 10% above 600/s, estimated | The hottest document's p99 is already above 50 ms in a burst |

The log now paces by its rate: see [amendment-round-trips.md](amendment-round-trips.md).

## Amendment rates and latencies

On 33 sources with 200,000 dossiers and 2 mediators, all on one shared 32-core virtual machine with a load
average of 40 to 130, so the latencies are upper bounds.

| case | result |
|---|---|
| `docfed bench --rate 20 --amendment-rate 2000`, 32 cores, two runs | 2,000/s with no miss. p99 75 and 131 ms, and 101 and 201 ms for the hottest dossier |
| 2,000/s beside 1,500 searches/s on 500,000 dossiers, 16 shared cores, one run | No miss. p99 49.6 ms, and 67 ms for the hottest dossier; searches 28 ms. In the 10 s after the burst began, p99 606 ms |
| The first case on 16 shared cores, four runs | p99 232 ms and 2.5 s in two. In the other two, throughput fell below the offered rate and requests timed out |
| CPU for one amendment, over all nodes | 5 to 7 ms |
| One line of a 500,000-item dossier, against one of a 20-item dossier, one client, three runs | p50 15.9, 13.7 and 12.0 ms against 16.0, 14.0 and 12.1 ms |
| Six concurrent creates, then drops, of 500,000 items (82 MB of JSON each) beside 300 searches/s on 300,000 dossiers: `benchmarks/large-writes.sh 300000 300`, one run | The creates took 18 s in all, and the drops 10 s. The searches' p99 was 24 and 55 ms, against 15 and 13 ms without them |

## A fifth profile

500 searches and 150 amendments a second on 100,000 dossiers, 37 processes on 4 shared cores, so with the first compiler only. One run of each build; CPU is from each thread's `schedstat`.

| threads | ms/s | wake-ups/s |
|---|--:|--:|
| leader: event loops | 142 | 1,935 |
| leader: applying, with the answers to polls | 55 | 204 |
| leader: JRaft's other threads | 97 | 1,381 |
| two followers: event loops | 106 | 1,196 |
| two followers: appending | 65 | 1,075 |
| two followers: applying | 74 | 267 |

Applying one entry took 250 to 370 µs, which is the cost of waking a cold thread. No reader uses a follower's state, so appends no longer carry the commit index, and a follower applies what each heartbeat reports, every 80 ms. Its applying fell to 42 ms/s and 46 wake-ups, about 6% of the log's CPU. The second run was more starved, and so also batched more by itself.

| not built | why |
|---|---|
| Followers answer polls | They learn of a commit later than the leader, which every search for that shard would wait for. The CPU would only move. |
| Longer idle polls | The transport pings a silent connection every 400 ms, so the wake-ups would stay. An idle cluster of 37 processes uses 0.3 cores, a third of it in the log. |

A commit already wakes only the followers of its shards or its id range.
