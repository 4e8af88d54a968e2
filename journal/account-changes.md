# Concurrent account changes

## Problem

Accounts are entries of the commit log's metadata, which has one version. Each change was a compare-and-set on that version, and each attempt decoded every account twice. With 100 clients that each create users and issue tokens, 1,111 changes succeeded in 54 s, and then requests got 504. A revocation competed in the same way.

## Options

| Option | Verdict |
|---|---|
| A compare-and-set for each key | Not built: it needs a new log command. Each change would still make every node read the whole map again, and the size limit spans all keys |
| Commit a mediator's waiting changes as one update | Chosen, as `AccountWriter`. The nodes read the map once for each batch |

The changes of a batch run in order on one copy, so each sees the earlier ones, and all outcomes wait for the commit. A copy is derived from the last one by decoding only the entries that differ.

Batches of different mediators still conflict, and the loser runs again. So a revocation uses unconditional writes, which can lose against nothing. Deleting a user takes three steps, and each state between them is safe: mark the name as deleted, which has no effect while the user exists; remove the user, which invalidates the tokens; remove the tokens in a batch. A crash before the last step leaves invalid tokens in the list.

## Results

100 clients, 5,000 users with a token each, one mediator, all processes on 4 cores of a machine with a load average of 40 to 140.

| Build | Result |
|---|---|
| Before, one run | 1,111 changes in 54 s, then 504 |
| After, three runs | All 10,000 in 17, 21 and 18 s |

The two changes were not measured separately, and neither were several mediators.

One client alone then issued only 15 to 17 tokens a second. By reading, each change still makes the mediator download the whole map. The remedy is for the log to send only the entries since a version, which is not built.
