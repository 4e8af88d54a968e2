# Reviews before the first release

## First review

The fault and differential tests cover what their generators can produce. A model that wrote none of the code
therefore used the product as a new user would, and read the manual and the packages with no second reader:
`planner.rewrite`, and `mediator.search`, `fetch`, `cache` and `warmup`. The other packages were only searched mechanically.

### Faults found

| fault | how it was found | options | choice |
|---|---|---|---|
| `100 / (SELECT count(*) FROM d.parties) > 1` failed with a division by zero, but only once a cached view existed | Reading. A view with a base has no rows of other documents. That is harmless for ids, because the base's own conjunct removes them later, but not for errors: a residual inside the driving union runs first and sees a count of 0. `CachedViewTest` reproduced it | Apply the base before every residual, which costs each search a lookup. Treat an error as false, which hides real ones. Repeat the search at the sources | Repeat it. Only a query that fails pays, and the path exists for evicted views |
| Under `LC_ALL=C`, `docfed amend` committed `Müller` with two U+FFFD in place of `ü` | Importing in an ASCII locale worked, which prompted the same test with an argument. The JVM decodes arguments by the locale before `main` runs | Refuse arguments that contain U+FFFD. Set the locale in the launcher | The launcher sets `C.UTF-8` if the locale is ASCII, so the command works in containers and cron jobs |

Smaller changes: six unused public members were removed, the command reference gained `backup`, `restore`, `verify` and `tpch`,
and the launcher no longer prints Maven's terminal reset codes.

### Checked, with no fault

| what | result |
|---|---|
| The demo from a fresh clone, and from the unpacked archive on 2 cores | Both ran. The second was ready in about 50 s, on a machine with a load average of 80 to 105 |
| `generate`, `cluster up`, `status`, `start`, `down`, `sql`, `amend`, `import`; queries, cursors, amendments and an outage over HTTP; psql | As documented, with errors that name their cause |
| 119 mechanical variants of a CSV and a JSON Lines file | None was misread. An unknown column is refused by name, and a no-break space inside a text is kept |
| File sizes; the example's vocabulary in the engine | No Java file exceeds 500 lines; none found |

Wrong guesses from the reading: that cached views cannot filter on the first header field (index 0 is `_version`), and that a
continued fetch could resume after a field other than the key (projections are in schema order).

### Left as it is

- Nearly all repeated runs of lines are option declarations and constructors.
- `ViewExpiredException` now also stands for a suspect evaluation error, which its name does not say.
- `planner.rewrite` and `mediator.search` have almost no unit tests of their own. The differential and conformance tests cover them through whole federations.

## Second review

Another model that wrote none of the code repeated the trial, and read what the first had not: the model, the planner, the transport, the rest of the
mediator, versioning, the source client, the log's state machine and client, the embedded store's write and search paths, and the newest
changes to the stores and the server. It did not read the Raft glue, most of the segment encodings, the benchmark, or most of the command line.

### Trial

The machine had 32 cores and a load average of 40 to 160, and other processes used the same cores for part of the time.

| what | result |
|---|---|
| `demo` on 2 cores, after a build of 40 s | Ready in 79 s when the cores were otherwise idle at its start, and in 94 s (from the archive) and 115 s when they were shared. 6.6 GiB proportional set size. Ctrl-C ends it in 4 s |
| `bench` on that cold demo | At 200 searches/s it answered 34/s and then 151/s, with p50 7 s, and the demo grew to 8.3 GiB. At 30/s, after a restart, nothing was missed: p50 27 ms, p99 270 ms |
| `demo --stores postgresql` and `mixed`, from the archive on 4 shared cores | Ready in 126 s and 133 s, with the same example dossier as the embedded stores |
| A 31st port on PostgreSQL, by the manual, with 2 mediators on 2 cores | 72 s. A client that fell back to the other mediator got all of its 269 answers |
| A dossier of 500,000 items in headless Chromium | Opens in 0.2 to 0.4 s. The middle and the last item each appear in 1.8 to 3.2 s, with 19 table rows in the page |

The memory figures overstate a small machine's: the mediator's initial heap is 1.5% of the machine's memory, here 1.9 GiB, and is touched at start.

### Faults found

| fault | how it was found | options | choice |
|---|---|---|---|
| While mediators restarted to attach a database, one with the old federation file committed a `create` with an id of the adopted rows. `count(*)` then counted it twice, for good | The polling client's count differed between the mediators. Adopted rows have no commit, so the rule that stops an outdated mediator did not apply, and the id check runs once | Give the adoption a commit: the old mediator then refuses everything while the other restarts. Hide the rows until a later commit, as for an import: exact, but it changes every external store. Register the partition in the log's metadata before the check | Register it. Creates and imports check that list just before they commit, for one more quorum read. A commit that is in flight at the registration can still collide; closing that needs the state machine to reject it |
| `Transport` kept every peer that it had created | Reading. A read-only partition connects to all others for each id check, every 10 s | Keep the connections open. Forget a closed peer | Forget it, which also covers other callers |
| A mediator conflicted with its own previous batch | `AmendmentOutcomeTest` failed under load. A request read the head, the document's queue committed and ended, and the request began a new queue at that head | Always read the head again, at a round trip for each amendment. Remember recent commits | Remember the last commit for each of 1,024 stripes of ids. It had cost only a retry |
| Ctrl-C left the nodes that `cluster up` had added to a demo | Attaching the port to the running demo | | The demo stops every node that did not run before it |
| The console cut off the "Amend" column of the line items at 1,280 pixels | A screenshot | | Narrower columns |

Wrong guesses: that a zone map could miss a local time in a daylight-saving gap (adoption refuses those), that the cached sums could
keep a value from before a write (the write stamps prevent it), and that an `OR` in a value check lacked parentheses.
A wrong change: `DurableFiles` first went to `docfed-model`, where `ArchitectureTest` forbids file channels.

### Left as it is

- `config check` once reported a healthy database as unreachable while another cluster started on its cores: the 4 s login timeout includes the JVM's start-up work.
- The demo does not warm up, because that would take another 14 s on 2 cores.

## Third review

A third model that wrote none of the code read what the first two had left: the log's `raft` and `protocol` packages, all of `docfed-benchmark`,
the peers with their scripts, and the command line apart from `backup` and `restore`. It read few of their tests. All faults below were found by reading.

### Faults found

| fault | options | choice | evidence |
|---|---|---|---|
| A failed or interrupted first `cluster up` deleted the cluster, with amendments that its mediators had acknowledged during the import | Start the mediators after the import, which misses an interrupt after the import's own commit. Never delete, so that a typo in a file needs a manual clean-up. Ask the log | Stop the mediators, and delete only at commit 0. If the log does not answer, delete only if the start itself failed | `FirstStartTest` |
| A new cluster overwrote a `federation.yaml`, `cluster.yaml` or secret in its directory, and a failure deleted a `run` directory that was not its own | Require an empty directory, which refuses a mount point and a federation file kept there. Refuse only collisions | Refuse collisions, and delete only what was absent before | `FirstStartTest` |
| `amend` exited with 1, "refused", on a proxy's 502, 503 or 504, and did not print its generated id. A repeated command could apply twice | | Only a 4xx or the status `aborted` is a refusal | `ClientCommandsTest` |
| The leader compacted its Raft log while a member copied its archive. Once a copy takes longer than two intervals of entries, that member starts again without end | Copy only new files, which needs checksums in JRaft's file list. Postpone compaction while an install call is open, which an unreachable member could extend for good | Postpone it while the call is open and the member has fetched a file | `CommitLogNodeTest`, with a stalled copy. No large archive was tried |
| New directories, among them `raft-log`, were not synced in their parents | | Sync them | `DurabilityTest` observes the calls. No loss was observed |
| A crash during a snapshot load left a copy of the archive until the next load | | Delete it at start | `CommitLogNodeTest` |
| `tpch run` chose the answers by `count(*)`, so lost orders meant "no published answer" and exit code 0 | | The script passes `--scale-factor` | `ClientCommandsTest` |
| The search for the highest rate accepted a run in which every amendment and large fetch missed. Earlier highest rates were found under that rule | Bound their latency, for which the workload has no figure | At most 1% of each may miss, as for searches | `RunReportTest` |
| The headline counted a missed amendment of the hottest dossier twice. One amendment of unknown outcome skipped the sample without naming the cause | | Count once, and warn | `RunReportTest`, for the count |
| `demo` moved an existing cluster to port 7400, away from its databases' ports | | Keep the port, as `cluster up` does | A manual run on embedded stores |
| `demo` imported into any cluster at snapshot 0, also one whose external stores held rows | | Import only if it has no document | Not tested |
| An interrupted `sql --output` left its partial file | | Delete it at exit | A manual run |

Apart from `RunReportTest`, each named test was also run on the code before the change, and failed there.

### Checked, with no fault

- The recovery rules, against a leader that counts an entry before its own write, delayed vote requests, and a checkpoint that is ahead of its snapshot's index.
- A node is signalled only if its command line names its directory.
- Latency runs from the scheduled time, and every kind of miss counts as the timeout.
- A wrong guess: that CSV output would join two columns of one name. The mediator makes names unique.

### Left as it is

- The history checker does not test whether a refusal such as `NOT_FOUND` was deserved, or whether a source that a partial answer names was unreachable.
- The CPU meter loses a process that exits during a period, such as a database backend.
- `amend` has no timeout, and an interrupt does not print its generated id.
- The repeated runs of lines in these modules are nearly all option declarations and constructors.

## Review of the attach, restore and reservation code

Found by reading.

| finding | outcome |
|---|---|
| A source node with an old federation file and an empty directory served its narrower view as complete | It now compares its views with the registered ones. `FederationEditTest` has the case |
| A replica's copy stored a position without a checksum, which a restored log could accept | The node now asks the log for one. No test restores a log under such a copy |
| `restore --all` ignored running read-only nodes | It now requires every node to be stopped |
| Under an exclusion constraint, a chunked amendment conflicts with itself. Two conflicting amendments can each hold a reservation on one of two replicas | Left. Both are refusals, for 10 minutes or more. They need a call that releases an intent |
| A role change that races with another administrator's change of the same user's policy writes the old policy back | Left. It needs a compare-and-set in the log's metadata |
| `docfed verify` accepts an audit-log refusal on a healthy cluster | Left, like its other refusals |

## Review of batched replay, read validation and the id check

Also read: HTTP paging and the audit log. Each fault was found by reading, and its test failed before the change.

| fault | options | choice | test |
|---|---|---|---|
| A round that an evicted view aborted dropped its id probes. The search went on at the sources with those ids recorded as checked, so an id in two partitions went unreported | Forget the checked ids on a retry. Keep the probes | Keep them until their round succeeds | `SharedIdCheckTest` |
| With `override_constraints`, a trigger that refused one commit of a replay batch was skipped for all of them | Replay singly after a failure, which the follower would have to track. Override for each change | Override for each change, in one transaction | `ConstraintOverrideTest` |
| A node that restarted daily never scrubbed | Scrub at every start, which reads all data in each rolling restart. Store the time | Store it in the manifest | `SilentDamageTest` |
| Finished segments were writable | | Read-only. That does not stop `root`, and older files keep their mode, so the check of the modification time stays | `SilentDamageTest` |

### Checked, with no fault

- A replay batch writes its rows, before-images, intent deletions and log position in one transaction, so a crash leaves all or none. `VersionedStoreTest` now reads the snapshots inside batches, also after a reopen.
- `ReadValidator`: no interleaving was found in which a read keeps a stale mark or runs three times.
- `ScaleFailuresTest` kept every assertion. Only the case that needs a dead port to fail a query runs without the cache, so it no longer covers that failure with the cache on.
- The 45 longest repeated runs of lines are nearly all option declarations and constructors.

### Paging and the audit files

- Offset paging cannot overlap pages of one record. It then has the blind spot of page numbers, so it now needs `monotonic` too.
- A rotated audit file had its final name while it was compressed, and records went to an unlinked file after `audit.jsonl` was moved away. `AuditFileTest` covers both fixes.

## Review of row filters, restores, time zones and the write guard

| finding | outcome | test |
|---|---|---|
| Under a row filter with 64 candidates or more, a selective predicate scanned their id range instead of binding them, and so read hidden documents. The lookup never tested `alwaysBindsIds` | It always binds | `HiddenDocumentTest`, which failed before the change |
| A loaded import now always needs a majority. So the unique-value test no longer reached the node's request for one, and no case imported on one of two replicas | Both are tested with a generated import. With three replicas, the missed-import test still leaves a single peer to copy | `SourceNodeTest` |
| The dead-port case ran only without the cache | It also runs with the cache on: cold, where the query failed by name, and warmed up, where a view completed it | `ScaleFailuresTest` |
| No random test reached the planner for row filters | Each differential seed now ends with queries under random row filters | `DifferentialTest` |
| `SideTables` also held the triggers | Moved to `WriteGuard` | |

The other changed tests kept their assertions.
