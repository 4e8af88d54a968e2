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
