# Copying a replica as files

## Problem

A replica that had lost its disk read its peer row by row, and built every segment again on one thread. A generated import was computed again instead, without any check that the result equalled the original.

## Options

- **Rows on several threads.** It works for every store, but spends the peer's and the replica's cores on data that already exists as files.
- **Segments and a logical description of the delta.** The copy would lack the journal, and with it the older snapshots.
- **Hard links to the segments, and a checkpoint of the manifest.** Chosen for the embedded store. The copy opens as the peer would after a crash, so recovery needs no new code.

The receiver verifies every segment before it replaces its store. Otherwise one peer's damaged file would keep it from ever trying the next peer.

A generated import is computed again only if no peer can be copied. The log now records a checksum of each shard's generated documents, and a result that differs is discarded.
The checksum is a sum over documents, because the number of generating threads differs between machines.

## Measured

The tariff of 1 million dossiers, 636 MB, over loopback on a shared machine, one run: 6.7 s from the start of the copy until the node was ready. At that rate 20 GB take 3.5 minutes, which was not measured.

## A copy between machines ran at 30 MB/s

On links that carry 160 MB/s at a round trip of 3 ms, an emptied view replica copied about 30 MB/s. With that delay emulated, `ss` showed the connection limited by its send buffer for 62% of the time.
The [bulk lane](bulk-pacing.md) sets that buffer to about 300 KB, and all slices of a copy shared one connection. The emulation gave 75 MB/s, and 50 MB/s at 7 ms, so it explains only part of the 30.
The rest is probably the round trip under load and the flush, which began only after the last byte.

| option | result |
|---|---|
| A larger send buffer | A process cannot set more than `net.core.wmem_max`, by default 208 KiB |
| Several bulk connections | Not built. The files would have to be divided among them |
| **A connection of its own, limited by the stream's credit of 1 MiB** | Chosen. A view node copies one slice at a time, since each further stream would only lengthen the queue |
| **Flush every 64 MiB, and verify each file, while the next arrives** | Chosen. A replica larger than the memory is no longer read back from the disk |

`benchmarks/rpc/BulkBenchmark.java` with one stream and 20 KB calls beside it, on a 160 MB/s link through a delaying TUN device. Two runs each at a load average of 20. Three earlier ones, on a starved machine, ranged from 7 to 150 MB/s.

| round trip | lane | MB/s | calls' p50 ms | p99 ms |
|---|---|---|---|---|
| 3 ms | bulk | 76, 75 | 3.6, 3.6 | 4.7, 5.9 |
| 3 ms | file copy | 149, 153 | 4.7, 5.0 | 7.4, 6.3 |
| 7 ms | bulk | 48, 50 | 7.3, 7.4 | 9.0, 9.9 |
| 7 ms | file copy | 119, 114 | 7.3, 7.5 | 8.4, 9.9 |

An emptied replica of the tariff, 646 MB, over that link at 3 ms and without traffic, from the start of the copy until the node was ready: 8.9, 8.9 and 8.2 s before, and 4.7 s in all three alternating runs after.
At that rate, 137 MB/s, 20 GB take 2.5 minutes, which was not measured. This disk flushes too fast to show the gain of the overlapped flush by itself.

## Concurrent ranges

At full size a copy still ran at [47 MB/s](three-billion.md), with a third of one thread busy. The sender read, compressed and sent each 256 KB in turn, within a window of 1 MiB on one connection. So a cold disk's latency, a limit for each connection in a tunnel, and a long queue would each give that figure, and the run did not tell which. The new protocol removes all three: the receiver requests ranges as separate calls on four connections, and the sender reads and compresses them in parallel.

| How many ranges are in flight | Result |
|---|---|
| A fixed 16 or more | Not built. On a full link, 4 MiB are 25 ms of queue in front of every search. |
| By the queueing delay, as LEDBAT does | Not built. It would not grow if the delay comes from the machine's other traffic, which was one of the suspects. |
| **Try a neighbouring size in each epoch** | Chosen. It grows while that gains 12%, and shrinks while that costs less, between 4 and 64. |

An emptied replica of 647 MB, through a loopback device shaped to 160 MB/s, with the sender's responses delayed, without traffic and with its files in the page cache. Seconds from the start of the copy until the node was ready, in alternating runs on four cores of a busy machine:

| Delay | One stream | Concurrent ranges | MB/s, medians |
|---|---|---|---|
| 3 ms | 5.6, 5.1, 5.6 | 4.9, 5.2, 4.8 | 116, then 132 |
| 7 ms | 6.3, 6.4, 6.1 | 5.2, 5.4, 4.9 | 103, then 124 |
| 20 ms | 14.2, 14.3, 14.1 | 6.1, 5.1, 5.5 | 46, then 117 |

That is 73 to 82% of the link, including the window's growth and the opening of the store. The slowest run had 66%. A delay of 20 ms reproduces the 47 MB/s, which does not prove that it was the cause. A cold disk, real machines and the searches beside the copy were not measured.

## A paused node lost its import

A bulk connection fails after 3.6 s of silence. In the full-size load, a machine with 35% steal time regenerated a 20-minute shard three times. Imports and backups now have their own connection, which waits a minute once it is open. A reset still fails at once, and so does a machine that is down at the start.
