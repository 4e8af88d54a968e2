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
