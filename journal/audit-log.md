# An audit log that cannot be bypassed

## Problem

A record was queued when its request ended, and written 100 ms later through Logback, which swallows write errors. Answers went unaudited in four ways:

- a kill lost the queue, and every request that was still streaming;
- a power loss took whatever the kernel had not written, about 30 s;
- on a full disk the mediator kept serving;
- the text was cut at 16,384 characters, so a long comment hid the statement behind it.

## Options

| Option | Result |
|---|---|
| Sync the queued records, and refuse requests after a failure | A kill still loses the queue and all open cursors. |
| Write a record before the request runs, and sync every 100 ms | Built first, for fear of an fsync in every search's latency. It took 40 to 47 µs a request at 600 searches/s. Replaced: a power loss took the records of delivered answers. |
| Sync before the request runs | Used for amendments, imports, account changes and logins, whose effects cannot be withheld. |
| **Run the read during a group sync, and withhold its output** | Chosen. One thread writes and syncs, at most once a millisecond. A request makes no system call, and frees its slot if it has to wait. Errors wait too, since a 404 discloses data. |
| Fill the file in advance, so that a sync writes no metadata | Not built: programs that follow the file's end would miss records. |
| A preallocated write-ahead file beside it | Not built: it needs a second format and a recovery step. It would save about 150 µs of latency and 50 µs of CPU a sync, as below. It is the next step if syncs show in the tail. |

## Cost of the sync

A loop of 1,000 writes and syncs, three runs, on a virtual disk with ext4 without a journal. A journal was not measured.

| Write | p50 µs | p99 µs | CPU µs |
|---|---|---|---|
| append 700 bytes, fsync | 414, 326, 374 | 5,295, 1,797, 1,415 | 179, 140, 154 |
| overwrite 700 bytes, fdatasync | 219, 248, 213 | 4,361, 1,728, 729 | 115, 106, 105 |
| overwrite 4 KiB, `O_DIRECT` and `O_DSYNC` | 207, 172, 188 | 2,483, 2,292, 854 | 85, 75, 77 |

`benchmarks/run-cluster.sh --dossiers 1000000 -- --rate 1500 --warm-up 25 --duration 20`, alternating, on 20 cores shared with unrelated builds and tests:

| Build | p50 ms | p99 ms | CPU ms a search | misses | wrong | load average |
|---|--:|--:|--:|--:|--:|--:|
| sync every 100 ms | 6.79 | 101.18 | 2.559 | 0 | 0 | 52 |
| group sync | 4.49 | 27.14 | 3.588 | 0 | 0 | 48 |
| sync every 100 ms | 8.90 | 146.05 | 3.619 | 0 | 0 | 54 |
| group sync | 3.15 | 15.73 | 4.060 | 0 | 0 | 36 |
| sync every 100 ms | 28.19 | 10002.43 | 4.173 | 5239 | 0 | 65 |
| group sync | 3.27 | 30.42 | 4.850 | 0 | 0 | 33 |

- **These runs do not resolve the cost in latency or total CPU**: the other work dominates both. Four earlier pairs, at load averages of 52 to 183, had misses on both builds.
- The sync thread's own CPU time, from the kernel's counters, was 0.19 cores at 750 to 790 syncs/s, or 0.13 ms a search. The limit of 1,000 syncs/s bounds it at higher rates, which were not measured.
- At load averages above 110, that thread waited for a processor about half of the time, and mostly made 40 to 110 syncs/s. So saturated processors lengthen the wait for a sync.
- No power was cut. `AuditTest` makes the sync fail while writes succeed, and checks that nothing is answered or changed.

## The file

Logback's rolling appender cannot report a failed write or sync a file, so `AuditFile` and `AuditArchive` replace it. Lines stay in memory until they are synced, because Linux may discard dirty pages after a failed fsync and report success for the next.

## Refusals and end records

A power loss still took up to 100 ms of refusals, and of end records. Those were the only place of a read's snapshot, an issued token's id, and the link from an amendment's request to its document.

- A refusal now joins the group sync. One that the event loop decides waits on a virtual thread.
- A rate limit on bad tokens was rejected: many clients whose tokens expire together would get 429 instead of 401. A flood is bounded in memory and in syncs, but still grows the file.
- Syncing the end record before the answer would add a whole sync to every request. Instead, `STARTED` is written once the snapshot is known or the amendment is parsed. A read's sync no longer overlaps its planning and its snapshot read. That cost was not measured.

## The resulting design

A request's first record, `STARTED` or a refusal, is synced to disk before any row or error of that request leaves the mediator, and before any change takes effect. So neither a crash nor a power loss leaves an answer, a refusal or a change unaudited. If the sync fails or outlasts the request's timeout, the client gets only an error that says so.
A read runs while its record is synced. Concurrent requests share a sync, and syncs are spaced by 0.2 ms for each waiting request, up to 2 ms. An answer takes at least one sync, so give the mediator's data directory a disk with low sync latency.
An end record is written after the answer, and synced within 100 ms. A crash or a power loss in that time loses the row count, the duration and the outcome, which for an amendment or an import includes the version that it committed. All else is in the `STARTED` record, including a read's snapshot and an issued token's id. Read a `STARTED` record without an end record as a request that may have succeeded in full.

A connection has one refusal in progress at a time. Without a valid token, `text` is cut at 256 characters. While 16 MiB of records await a sync, a refusal is replaced by 503 and has no record.

While a write or a sync fails, as on a full disk, or has taken more than 10 s, the mediator refuses these requests with 503 `AUDIT_LOG_UNAVAILABLE` (amendments with 429) and fails `/health`. It retries every 100 ms, and writes the unsynced records again. Queries can still be cancelled.
