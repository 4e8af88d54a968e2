# Capturing a live source

## The problem

An authority had to choose between locking its applications out (managed) and losing snapshots, versions and views (read-only). A live source's owner keeps writing. Change data capture turns its transactions into commits, and the source's nodes apply them to a **mirror** in the embedded store.

## Invariants

- **L1** At any snapshot, a mirror holds a prefix of the owner's transactions, each whole and once.
- **L2** Writes to one row have the same order in the log and the database.
- **L3** An amendment commits only while durably prepared in every live database that it changes. See [amendments](live-amendments.md).
- **L4** A slot is acknowledged only up to what the log holds. A slot whose first position is not yet in the log carries no promise: every failure before that commit discards it.
- **L5** Every answer states its freshness. Beyond the bound it fails, or is partial and names the source.
- **L6** An invalid row is unknown, never absent, and never stops capture.
- **L7** Unproven continuity forces a resynchronization. Losing the slot is preferable to filling the owner's disk.

## One mechanism: the batch

A **batch** maps row keys to their newest values, or to "deleted". It spills to sorted runs on disk. Committing it means reading the same keys from the mirror at the log's head, and proposing the difference, with the mirror's rows as before-images. Only capture and amendments change a mirror, never the same rows at once, so the log's compare-and-set proves that those before-images are current.

A batch may also contain **unsynchronized reads**: rows read from the tables at an unknown position. The rule that makes them exact:

1. A read starts only after every transaction in the batch is visible to queries. So it is no older than the batch.
2. After the last read, a **barrier** (a committed logical message) is emitted. The batch cannot commit before the stream has delivered that barrier. Every transaction that a read saw commits before the barrier, so its rows are in the batch and overwrite the read.

A read of whole documents is **rewound** instead, if it can be. The events up to its barrier are deferred to the next batch. A row without such an event has the value that it had at the batch's position. A row whose first event is an insert did not exist there, and any other must have its value in the batch. Then the batch commits at its own position. Otherwise, or beyond 16 MB or 1 s of events, rule 2 applies.

Everything else is a case of this:

| Case | Batch |
|---|---|
| Streaming | whole transactions of about 50 ms, no reads |
| A million-row transaction | spills; its difference is uploaded in chunks, and one entry commits them |
| First load | a new slot, and all tables read in short transactions. The mirror is empty, so the difference is committed as an import |
| Resynchronization | the same, and the mirror's rows that the batch lacks are deleted. One commit |
| `TRUNCATE` | the mirror's rows of that fragment that the batch lacks are deleted |
| An omitted TOAST value | taken from the batch, the old tuple or the mirror's row with the same key. Otherwise, as after a key update, the row is read again |
| A header enters a partition's view | its items are read again, if its id is in the range of the withheld items |

## States

The log holds, for each source: a sequence number, the lease holder, the stream position, the freshness, and the mirror's **condition** (whether it is available, and its invalid rows), the last by commit number.

```
            no position, or continuity unproven
 STANDBY ──> CONNECTING ───────────────────────> LOADING or RESYNCHRONIZING
    ^            │ first transaction and catalog match     │ barrier after the last range; one commit
    │            v                                         v
    └──────── STREAMING <───────────────────────── VERIFYING (a partition's first load only)
   any failure, or a rejected command
```

- Every command names the sequence number that it read. So capture is exactly-once with any number of holders, and a lease is only an optimization: a replica takes it after the sequence number has not moved for 3 s.
- **Continuity.** A position is the slot's name, the last transaction's commit LSN, xid and commit time, and a fingerprint of the catalog and the mapping. The slot is acknowledged at that LSN, so the transaction is sent again first and must match. The fingerprint is read before each commit, in a snapshot that sees the batch's transactions.
- **Freshness.** Before each barrier, capture reads the log leader's monotonic clock, and commits that reading with the batch that contains the barrier. A snapshot read returns the same clock, so the age needs no synchronized clocks. A reading of another process's clock has an unknown age, which is stale. `freshness: current` reads the clock, and waits for a later reading.
- **Invalid rows** are left out of the mirror and listed in its condition with their valid fields. A query fails with `SOURCE_ERROR` unless it can prove that none of them matters. Past 1,000 rows, every query of the source fails, until a resynchronization finds fewer.
- **One id in two partitions.** A new header is looked up in the other partitions at snapshot S. The log rejects the commit if that id's header was inserted after S. A header whose id is taken is withheld as an invalid row, and is checked again at each barrier. So mirrors and views never hold an id twice, except during VERIFYING, when the source is unavailable.
- **`_version`** is the newest commit of any fragment. Views store it. Reads from sources get it from the log.
- **Amendments** of other sources' parts conflict with a captured insert or delete of the header. Other captures conflict only with `expected_version`, `create` and `drop`.
- **A new definition** makes every mirror's freshness unknown, and aborts the requests of the old one. See [the bug](bugs/live-mirror-after-definition-change.md).

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where reads run | a mirror | In the owner's database: no LSN describes a query's snapshot, so exact reads would need a second versioning algorithm |
| Before-images | read from the mirror through its ordinary client, once for each batch | An overlay of unapplied batches saves a round trip, but is a second copy of the state. Capture now needs no hook in the source node |
| The first load's consistency | short statements, and the stream on top | The slot's exported snapshot is simpler, but holds `ACCESS SHARE` for the whole load. An owner's `ALTER TABLE` would queue behind it, and all its traffic behind that |
| Resuming a load | it starts over | Logging the stream unpublished would make it resumable, at the cost of a second kind of commit. It matters from loads of about an hour |
| `pgoutput` protocol | 1, whole transactions | 2 streams open transactions and halves the delay of a huge one, but needs a spool for each, with aborted subtransactions |
| Items without a header | withheld, and one id range covers them | Trusting a foreign key: owners disable triggers for bulk loads. Rereading for every new header: the batch closes only after a round trip without an insert |
| Invalid rows | checked at the mediator, before a view or a plan is chosen | In the source node: a view answers without calling it |
| One id in two partitions | the second header is withheld | Keeping both needs the check in every query and view. The cost is that an insert waits for the other partitions' mirrors |
| A large commit in views | their slices are built again | Opening a gap for each document needs all ids on the heap |
| `_version` from sources | one call to the log's leader for each fetch of headers | Storing it in each mirror, also after deletes, is the way to unload the leader. Views already avoid the call |

## What went wrong

- The simulation found that truncating a partition's header table forgot the invalid items of a header that the same batch inserted again (L6), and that a deposed loader crashed on a mirror that its successor had filled.
- One bit first said whether any item was withheld. With it set, a few hundred new headers a second kept every batch from closing: each round compared the growing batch, and more headers arrived meanwhile. Now only ids in the range are read again, and later rounds skip the comparison. Random ids at thousands a second still starved it, because every round brought a new header: in the simulation, the mirror got none of 303. Rewinding the read ends that. An exact set of the withheld ids would not fit the checkpoint of a partition that shares its item table. Rewinding only documents without a later event would fail for an owner who inserts a header and its items in separate transactions, so an event now says whether it is an insert.
- An unknown outcome of a lease renewal first ended the session. On an overloaded machine that discarded a load after 110 s. A request without a change is now repeated instead. The simulation then found that such a request could log a new slot's position while the session kept acknowledging beyond it (L4).
- Replacing the control connection every 2 s cost 65% of a core in PostgreSQL for 33 idle databases, mostly for new sessions. Only a probe of one query is reopened now. Its cost is not measured.
- A commit of a million documents left a revision object for each on the mirror's heap, and wrote each in its own store transaction. `RevisionGroup` keeps the ids only: 377 MB of live heap became 90 MB, and 66 s became 33 s.

## Checks

`CaptureSimulation` runs the real session, lease, batch, comparison and log state machine for three sources with two competing nodes each. Owners commit and other nodes run inside every call. It loses, repeats and delays requests, drops slots, restores databases and changes rows without events. After each commit, the mirror and its invalid rows must equal the database at the logged position. It detects five injected defects: no barrier, updates reported as inserts, no continuity check, no compare-and-set, and no check of other partitions. It does not model clocks, so freshness is tested only against real servers.

One run on separate processes, with two replicas and a view, had 135,547 owner transactions and 6,235 checked answers. It killed, erased and paused source nodes, killed and paused log nodes, killed the mediator, crashed the database, promoted a standby and invalidated the slots, once each. No answer was torn, older than its `fresh_as_of` or beyond the bound, and the mirror equalled the database afterwards. A restored cluster resynchronized, and an absent synchronous standby made the source stale without showing its invisible transaction.

## Measurements

PostgreSQL 15 and all nodes shared 4 cores of a machine with a load average of 30 to 130, so these are single, noisy runs.

| What | Result |
|---|---|
| First load of 4 million items and 1 million headers, including the start | 45 and 49 s |
| A million items of 50,000 documents in one transaction | visible after 18 and 20 s; no failure among the other source's 1,409 searches |
| A million headers in one transaction | visible after 33 s, and after 32 s with a heap of 256 MB |
| An owner's commit until a query shows it, beside 2,000 transactions/s, three runs | p50 48, 62, 51 ms; p99 2,399, 340, 166 ms |

That load reached about 5,000 documents of 20 items a second, a tenth of the target, with each of its steps on one thread.

### A faster first load

The tariff office of 100,000 dossiers has 3.6 million rows. Its load took 9.4 s of samples on the capture thread, 3.8 s in staging and the segment build, and 8.7 s in 524 collections: every row lived in a sorted map until its spill, and was copied out of a young generation of 32 MB.

**Roofline.** That is 3.6 µs of Java a row without the collector, and about 1 µs for `COPY`, which is an estimate. The target of 50,000 dossiers is a million rows a second, so it needs about 5 cores in every step. A mirror with one replica also sends 100 bytes a row to three log members, which is then 100 MB/s.

Two changes, measured together: rows that arrive in key order go straight to the run file, and both the scan and the comparison run on up to 8 threads. A scan splits a table at sampled percentiles of its key. The comparison splits the spooled rows by their seek points, and stages one load for each range.

| Three alternating runs, 4 cores at a load average of 120 to 170, so 2 threads | Wall, s | The node's CPU, s |
|---|---|---|
| Before | 62.9, 59.4, 57.2 | 47.6, 44.3, 43.3 |
| After | 47.2, 44.1, 42.1 | 40.7, 36.3, 36.7 |

That is still 80,000 rows a second, with three other sources loading on the same cores, and the CPU time includes a cold JVM. The gain from 8 threads is not measured. Scanning straight into segments from one exported snapshot was not built: it would hold a lock and a snapshot for the whole load, and needs a second way to merge the stream.

The simulation caught a mistake in the first change. A batch whose spilled rows were all in the unwritten block counted as empty, and its position was committed without them.

### Owners' traffic

`docfed bench` ran against four live sources, one of which held all headers, with 100,000 dossiers. All nodes, PostgreSQL and the driver shared 4 cores at a load average of 40, with a commit interval of 20 ms. These are single runs.

| Traffic | Result |
|---|---|
| 1,660 owner transactions/s | visible after p50 52 ms, p99 635 ms. The owners' own commits had a p99 of 1,726 ms, so the machine or its disk stalled |
| 40 amendments/s of 2 to 4 live sources | p50 26 ms, p99 90 ms |
| 820 owner transactions/s, 20 amendments/s and 20 searches/s, load average 70 to 100 | no wrong answer; 100 sampled answers equalled the reference, and 30 the sources' own |

In the first run the four WAL senders took 0.21 cores and all other sessions 0.64. Each sender decodes the whole WAL of the shared server, so one owner with one slot pays less than that third. Its throughput with and without capture is not measured.

A commit cost about 3.5 ms of CPU in all: 0.7 on the capture thread, 0.9 in its mirror, 1.2 in the log's members and 0.7 in the database. So the interval is now 50 ms, which bounds 33 sources to 660 commits a second instead of 1,650. Two runs with it, at 820 owner transactions/s, 10 amendments/s and 10 searches/s, had a visibility of p50 102 and 89 ms, and p99 347 and 905 ms. The load average was 180, and a third run at 240 missed half of its requests, so they say little about the target of 250 ms. An amendment's barrier commits at once.
