# The change feed, alerts and past documents

## Problem

An analyst could only repeat a search, and no other system could follow the changes. The log already had every change with its before-image. Three things were missing: a row filter needs the header as of each commit, a saved search needs whole documents before and after it, and alerts need durable storage.

## One reader of the past

`PastReader` serves all three features. It reads a batch of documents at the batch's last snapshot, and undoes the batch's commits in memory, so every commit is evaluated although the sources are asked once. The overlay holds only the undone rows, and the other items stay streamed. If the snapshot has expired, it reads the head and undoes each document's history.

A history is not the whole past, and each gap gives *unknown*, never a guess:

| Gap | Handling |
|---|---|
| An import is in no history | The log is asked for later imports whose bounds hold the id, unless an earlier commit proves that the document existed. That query scans the ids of all imports, since old logs have no index by number |
| A baseline or a first load changes rows without listing them | Unknown, if that source's view selects the document |
| An owner's delete of a header lacks the other sources' rows | Read from the sources at the snapshot before, while that is retained |
| An invalid row appears as deleted | The mirror's condition at that snapshot makes the document unknown |

The feed decides a row filter from the commit itself if that holds the root and every tested field, which is the case for managed sources with a filter on the root.

## Where alerts live

| Option | Outcome |
|---|---|
| Compute them from the log when a user asks | Rejected. After a day away at 5,000 changes/s, that is 432 million changes for one user |
| Every mediator evaluates, and stores them on its disk | Rejected. Ten mediators would read each changed document ten times, and a new mediator would have no alerts |
| The log's metadata map | Rejected. Every node reads the whole map after each change |
| Records in the log, which no node copies | Chosen. One command (a guarded batch) and one query (a range) |

Inboxes are bounded by count and not by age, because one broad search could otherwise fill the log's disks.

## Protocol

A mediator is *standby*, or holds the *lease*. A standby that sees the same checkpoint for 3 s replaces it, and then loads the searches. Each batch reads commits, then the edits of searches, then the accounts, evaluates, and writes. Any failure but a new definition gives up the lease, so that a mediator that is cut off from a source does not keep it.

- **A1** Every write of an evaluator is guarded by the checkpoint, and replaces it with a value that never repeats. So a replaced evaluator and a delayed copy write nothing, and no clock matters.
- **A2** The heads of the inboxes and the position advance in one write. Alerts above a head are invisible and get overwritten. So an inbox has each alert once.
- **A3** The searches are read after the commits, from a leader that has applied them. So a search that was acknowledged before a commit is evaluated on it.
- **A4** An edit's record is deleted only with a checkpoint whose evaluator has read the search after that edit. A new evaluator reads all searches after it has fenced the old one.
- **A5** An alert records the policy under which it was found, and is withheld from a user who now has another.
- **A6** What cannot be evaluated causes a `resynchronize`. One that is due to all users waits in the checkpoint, and is sent at most every 10 s.
- **A7** The accounts are read after the searches, so an owner that they lack has been deleted.

A review by someone else found that a policy which changed between an owner's first search and its first evaluation caused no `resynchronize`. A search now records the policy under which it was saved. The review also found that each new evaluator reported an invalid search under a new key.

`AlertSimulationTest` runs the real evaluator, saver and inbox over 300 seeds, with three evaluators, skewed clocks, crashes, pauses at every call, and lost and late repeated writes. It catches two injected defects: an ignored guard, and a stale read of the edits. It does not simulate the log's disks or a deposed leader's reads, for which the log's own simulation and the client's minimum index stand.

## Matching

Testing 40,000 searches twice on 2,000 changes/s would be 160 million evaluations a second. A search is filed under the values of one of its equalities, and is tested only if a field that it reads has changed. Of several equalities, the one whose values have the fewest searches so far is chosen, which needs no statistics. A search without one is a candidate for every change of its fields.

Each reader of the feed has its own poll of the log. One shared reader for each mediator would pay only with many subscribers, and those are expected to use alerts, whose streams do share one poll.

## Measurements

`benchmarks/alerts.py`: 4,000 streams and 40,000 searches whose values come from stored dossiers, beside `docfed bench`, on 32 cores at a load average of 30 to 50 from other work. Single runs.

| Build | Searches | Changes/s | Alerts for each change | p50 | p99 |
|---|---|--:|--:|--:|--:|
| Candidates by term and changed field | a quarter on a commodity code alone | 600 | 43 | 21 s | 27 s |
| + test the changed rows first, decode a document once, one read for each wake-up | the same | 600 | 47 | 1.2 s | 2.9 s |
| the same | those also name a carrier and an origin | 2,000 | 18 | 35 s | 42 s |

My first guess was that few searches would be candidates. With skewed values a change has thousands, and each decoded the document's items again. In the last row the evaluator's one thread was saturated, and two thirds of its samples went through the candidates, so those are now grouped by the fields that they read. Evaluating documents on several threads was not tried.
