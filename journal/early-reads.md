# Searching while the snapshot is read

## Problem

On machines with a round trip of 2 ms, the typical search took 15.4 ms and waited 3.4 ms of that for its snapshot. A query must include every amendment that was acknowledged before it began, whatever the clocks say, so that read cannot be skipped.

## Options

| Option | Result |
|---|---|
| Leases, for which an amendment waits | Ruled out: they depend on clocks |
| Run at the last known snapshot, and again if any commit followed | Not built: at 150 amendments a second, about three searches in four would run twice (calculated) |
| Run early only to fill the document cache | Not built: it doubles the view nodes' work |
| **Run early, and test the changed documents against the filter** | Chosen |

## The protocol

E is the last snapshot that the mediator read. S is the query's own, read as always after its arrival.

1. The query computes its first row at E. Meanwhile another thread reads S.
2. S names the documents C that the commits in (E, S] changed. If those of a commit are unknown, or there are more than 32, go to step 5.
3. Two counts, one at E and one at S, test whether any document of C matches the filter, which includes the user's row filter. A match, an error or 100 ms without an answer go to step 5.
4. The query continues at E, and reports S, also in its cursor.
5. Otherwise it is discarded, and runs at S.

No row and no error leaves before step 4 or 5, so a mediator that cannot read the log still answers nothing. In step 4 the matching documents are the same at E and S, with the same content. The result is then the same if it depends on nothing else, so a statement must have one scan and no subquery of other documents. A read-only source changes without a commit, and a live one changes too many documents between two snapshots, so both turn early reads off.

Clocks decide only whether to try. A mediator does so if its fastest read so far took 1 ms, and while fewer than one query in 20 is discarded. A statement that sorts or groups in the mediator is excluded, because its first row can take seconds.

The audit log's first record names E, and its last one S.

## Results

With a delay of 2.5 ms on every node, 200,000 dossiers and 150 searches/s, the median was 9.2 ms against 11.1 with `early_reads: never`, and the typical search waited 2.8 ms for the log against 4.7. Each is one run on four cores of a very busy machine. The views were local and most documents cached, so there was little to overlap. `EarlyReadTest` fails if the count at E is left out.

The first version judged the round trip by the last 512 reads. At 10,000 searches/s that is 50 ms, so saturated processors could have turned it on, and added load. That was found by reading, not in a run.
