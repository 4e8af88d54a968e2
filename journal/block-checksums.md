# Verifying segments as they are read

Chunks that are read often are now [verified once, as copies](search-cpu.md#verified-copies). This entry covers all other reads.

## The present design: verify in every read

The sections below chose marks that a count of disk reads invalidates. On real machines that count always moves, because the guest kernel reclaims idle cache, so every block was verified twice:
25 to 32% of a source's CPU at 300 million dossiers. Where the count stood still, `getrusage` was 8% of a mediator with local views, and any page fault cost a 44 µs read of `/proc/vmstat`.

One warm cluster (3 million dossiers, no views, 1,000 searches/s, load average 60) changed its mode every half second, 30 times each. CPU ms a search:

| Mode | Sources | All nodes (standard error 0.2 to 0.3) |
|---|--:|--:|
| Marks, with the count held still | 5.02 | 7.81 |
| Marks that nothing checks, which is unsafe | 4.79 | 7.53 |
| Each read verifies its blocks once | 5.46 | 7.97 |

So plain verification cost 2% by the totals, and 5.6% by the sources' share, against the old scheme's best case. That was before two changes that make it cheaper, whose effect on this mix was not measured:
the [bitmaps](cost-per-id.md), and a direct-mapped cache of blocks, tagged with an epoch that each read advances, in place of a hash set behind a scoped value.

It removed the counter, the retries, the check of modification times and its window of one second. It gave up the second verification: a page that is evicted and read back damaged between verification and use, within one read, now escapes.
Only verified copies avoid that. A private mapping whose verified pages are copied on write was considered and not built, because it needs a memory budget for each process and does nothing once data exceeds memory.

## Problem

A segment had one CRC-32C, verified at start, at merges and daily. A block that the disk damaged in between reached answers.
A restart also read every file in the background, which evicts the page cache of a 20 GB shard. The budget was 3% of a search's CPU and 1% of the space.

The first fix trusted a block's verification for 30 s. A page that was evicted and read again within that time still escaped.
`SilentDamageTest` shows it by overwriting a verified page with direct I/O, which changes the disk and evicts the page.

## Options

Reads go through a mapping, so there is no read call at which to verify, and no notice when the kernel reads a page again.

| Option | Result |
|---|---|
| Verify a block once, or once in 30 s | Leaves a window. The second was the first design, below. |
| Verify the blocks in every subquery | 2 to 7% more CPU in the main job, and 3 to 4 times the CPU for scattered rows. Kept as the mode for data that exceeds memory. |
| Clear the marks of evicted pages, found with `mincore` | Not built. A page that is evicted and read again between two scans escapes for good, and a scan of 20 GB visits 5 million pages. |
| Lock verified pages | Not built. `RLIMIT_MEMLOCK` is 8 MiB by default. |
| A buffer pool of verified copies | Not built. It needs no counter, but every process needs a memory budget, and every read an indirection. |
| **Validate each read against a count of disk reads** | Chosen. |

| Counter | µs a call, from Python with 61 threads | Fault |
|---|--:|---|
| The thread's page faults | not measured | Misses a page that another thread mapped. |
| The process's major faults or bytes read | 2.5, 3.1 | Misses a page that another process read, such as a file copy. |
| All page faults of the process | 2.5 | Complete, but heap and malloc faults move it too. |
| The device's `stat` | 4.8 | overlayfs and Btrfs name no device. |
| Reclaim counters | 44 | Miss invalidation, as by direct I/O. |
| `pgpgin` | 44 | Complete for block devices, but slow. |
| **`pgpgin`, read again only after a page fault** | 2.5 without a fault | Unrelated reads on the machine clear the marks. |

Blocks are 1 KiB: 0.4% of the space, and one bit of heap each (2.5 MB for 20 GB). A block lies within one page, so a cold read needs no other data page.
Other block sizes were not measured. The checksums are a table at the end of the file, which a background thread loads at start.

Validating afterwards means that a first run may see damaged bytes. That needed three more changes: a dictionary's cached strings are validated before they are shared,
a hash probe is bounded, and an exception is validated like a result. Writes, flushes and merges became repeatable functions.

## What validation costs

CPU ms of all nodes for each search, on 1 million dossiers at 400 searches/s. The three clusters of a row ran at the same time on 20 shared cores, at a load average of 70 to 125.

| Marks expire after 30 s | Counter held still | Real counter | Counter always moves |
|--:|--:|--:|--:|
| 6.20 | | 6.22 | 6.61 |
| 5.25 | | 5.45 | 5.73 |
| 5.60 | | 5.95 | 6.22 |
| 5.36 | 5.38 | | 5.44 |
| 5.15 | 5.16 | | 5.44 |
| 4.29 | 4.44 | | 4.60 |
| 6.76 | 6.83 | | 7.04 |

The guess that validation would be cheaper than expiry was wrong: `getrusage` sums over all threads, and took 1.2% of the mediator, 2.1% of the tariff node and 4.7% of the treasury.
Other programs moved the real counter in 66 of 400 samples, 0.1 s apart. The first three rows kept a read's blocks in a hash set, and the others in a sparse bit set, which took the last column from 6 to 11% down to 2 to 7%.

Mean µs of thread CPU on 3 million dossiers with uniform ids, one run, at a load average above 100:

| tariff subquery | 30 s | Counter held still | Counter moves |
|---|--:|--:|--:|
| fetch 50 dossiers | 326 | 456 | 973 |
| the same, after evicting the store | 2,823 | | 4,132 |
| 256 KiB of a huge dossier | 678 | 861 | 999 |
| prefix and origin in an id range | 220 | 178 | 338 |
| prefix and origin among 2,000 ids | 1,570 | 1,993 | 5,467 |
| sum of duty for 500 ids | 272 | 253 | 1,089 |

A cluster with more data than memory was not measured. The checksums of spools and of writes left the load rate within noise:
17,000, 16,600 and 17,500 tariff dossiers a CPU second, against 17,100, 16,100 and 15,800.

## What validation assumes

- While the counter moves, a block is verified before and after its use, at most about 512 blocks or one batch or document apart. To escape, its page must be evicted, read damaged, evicted again and read intact between the two.
- The kernel counts a fault just after it maps the page. For the process's own reads, the count of requested blocks covers that instant. For a page that another process read, nothing does.

Only a buffer pool needs neither assumption.

## The first design: marks that expire after 30 s

Mean µs of one thread on 3 million dossiers with uniform ids, the best of ten rounds of 1,000 subqueries. The three processes ran at the same time, at a load average of 60.
So few subqueries touch many blocks for the first time, which makes the middle column an upper bound.

| Subquery | No checksums | Once in 30 s | Always |
|---|--:|--:|--:|
| tariff: fetch 50 dossiers | 128 | 154 | 204 |
| tariff: 256 KiB of a huge dossier | 413 | 445 | 489 |
| tariff: prefix and origin in an id range | 49 | 64 | 75 |
| tariff: prefix and origin among 2,000 ids | 495 | 619 | 972 |
| treasury: fetch 50 dossiers | 17 | 18 | 60 |
| treasury: unpaid duty among 500 ids | 51 | 76 | 428 |
| port: a trader's latest 50 | 29 | 38 | 42 |

The first version tested the mark in every 8-byte read. The tariff fetch then took 462 µs against 125, and the huge dossier 1,533 against 439 (consecutive runs on the busy machine).
The likely cause is that a call in a loop, however rare, keeps the compiler from hoisting the mapping's checks. Batch loops now verify their rows in a pass of their own, and then read unverified.
Every other read still verifies by itself, so only the few callers of `getUnverified` can forget it. `SilentDamageTest` inverts each block in turn under random subqueries, and fails when the verification in the range filter is removed.

| | Before | After |
|---|--:|--:|
| tariff, bytes a dossier | 593.6 | 595.9 |
| port, tariff and treasury, dossiers loaded a CPU second (one run each) | 50,100 | 51,600 |

In four CPU profiles of the main job (1 million dossiers, 600 searches/s), verification was 7 to 11% of the tariff node, 3 to 5% of the treasury and about 1.3% of the mediator: 1.8 to 2.4% of all nodes.
Half of the tariff's share was the test of each dictionary string. Verifying a whole dictionary of up to 4 KiB for each row of the batch instead took that node from 2,085 ms in 45 s to 1,526 and 1,374.

## The resulting design

A segment has a CRC-32C for each 1 KiB block, which adds 0.4% to its size. The kernel can evict a page and read it again at any time, so every subquery, write and merge verifies each block before it first uses it.
Only a page that is evicted and read back damaged between its verification and its use, within one read, could escape, so a read [verifies its blocks again](bugs/block-verification.md) before it returns.

| Other damage | Found by |
|---|---|
| A page that cannot be read | The read that needs it. |
| In a spool, or in a segment that is being built | Their own checksums, before the segment is recorded. |
| In a footer, or anywhere in a segment under 32 MiB | An open. |
| In a block that nothing reads, or a missing file | A daily scrub. One that is overdue runs when the node starts. |

Damage stops the node with the path: empty its directory, and it recovers. A damaged slice of a view is rebuilt unaided.
