# Old versions and the heap

## Problem

At 400 amendments/s a mediator's live heap grew from 39 to 580 MiB in twelve minutes. The history kept an object for each change of the last ten minutes, and decoded rows up to a tenth of the heap.

## Options

| option | result |
|---|---|
| Keep fewer decoded rows | A search at an old snapshot reads each later revision from the journal, at several µs each |
| **Keep the newest records encoded, up to 32 MiB a process** | Chosen. They are the arrays that were written to the journal |
| **Pack older revisions into blocks of 1,024** | Chosen: ids, positions and a mask in arrays, about 16 bytes each instead of about 110 (calculated) |
| Put those blocks in the journal too | Not built. A fetch at an old snapshot would read 3,000 of them, which are round trips to an external database |
| **A 32-bit mask of the changed fields** | Chosen. A search decodes only the revisions that touch a field which it tests |

So the heap is not constant. 5,000 changes a second for ten minutes take about 48 MB of blocks for each view or source that they touch, beside the 32 MiB (calculated; no run was that long). A view's closed gaps, about 70 bytes for each document that enters a filter, also stay for ten minutes. Their list was copied for each one, and is now appended to.

## Bytes written for each change

300,000 dossiers, 16,068 amendments in 40 s, one run. From `/proc/PID/io`. The second column omits temporary files that were deleted before they reached the disk.

| process | written, KB | reached the disk, KB |
|---|--:|--:|
| the view node, with two views | 4.7 | 2.6 |
| the mediator, with one view and the audit log | 5.1 | 5.1 |
| tariff | 11.8 | 6.4 |
| treasury | 3.0 | 2.8 |

Nothing was changed for these. The earlier 18 KB of the mediator were with all three views and over 40 minutes, in which merges rewrite more, so the view node's figure will be higher in a long run.

Not changed: a store's change log and its flush write the whole row, and the whole document, of a change. One number beside 100 KB of text therefore still writes that text several times in each view and source that holds it. A merge ratio of 2 instead of 4 would rewrite as much (calculated).
