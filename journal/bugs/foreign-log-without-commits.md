# A foreign directory without commits replaced or joined a commit log

`storage/foreign-log-without-commits`

**Found by** the model developer who fixed [foreign-log-replaces-log-without-commits](foreign-log-replaces-log-without-commits.md), from the code.

**How it showed.** At the upgrade of a cluster of the previous release, one commit-log node got the directory of another cluster that had no commit.

- The foreign directory was compacted, after 5,000 account changes of 60 KB. The node led term 2 and installed its snapshot on both others, which lost three commits and a user.
- The cluster's own directories were compacted, after 310 amendments of 1 MB, and the foreign one had 250 account changes. Raft took those for its own entries of the same term and indexes, and the node became ready.

**Cause.** Members compared ids, first commands or a common commit, and these directories had none of them on both sides.

**Fix.** Only in that situation, two more checks apply:

- The member compares the entries that both Raft logs hold, from the last one backwards, until it finds an equal command. Histories differ if two entries of one index and term do, or if the log that would lose an election has applied an entry that the other contradicts.
- If a compacted member has applied entries beyond the logs of a majority, all stay `recovering` and say so until a directory is emptied. Two outdated directories of the same cluster look the same, so no member exits.

The first case now waits and the second node exits. After the directory was emptied, both clusters had all their data. A cluster with 5,000 such account changes and its own three directories still upgraded.

Rejected without building it: waiting whenever directories cannot be compared, which would stop that upgrade.

**Test.** `LogIntegrityTest.foreignDirectoryWithoutCommitsStops...` and `compactedForeignDirectoryWithoutCommits...`, which failed without the fix. `compactedLogWithoutCommitsJoins...` checks that members of one cluster still join.

**Cost.** One more method between members, `ENTRY_DIGEST`, which is never sent to one of the previous release. Two outdated format 1 directories without a commit can need an operator. A foreign log that ends before the leader's starts is not reported; the leader's snapshot replaces it.
