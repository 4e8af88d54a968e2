# A compacted foreign directory replaced a commit log that had no commit

`storage/foreign-log-replaces-log-without-commits`

**Found by** the model developer who fixed [foreign-log-directory-without-id](foreign-log-directory-without-id.md), as the case that fix left open.

**How it showed.** A cluster of the previous release had a user and no commit, which is normal if all sources are read-only. At its upgrade, one commit-log node got the directory of another cluster with 310 amendments of 1 MB. That node led term 2 and installed its snapshot on both others, so the user was lost. In a second run, the cluster was new, with an id and 1,500 account changes, and the foreign node became ready as its member.

**Cause.** Members compare ids, first commands or a common commit. The foreign directory had no id and had compacted its first command, and the others had no commit. The remaining test, of the applied indexes, passed because the cluster's own Raft log was longer.

**Fix.** A member without an id is foreign if it has a commit that a member with an id lacks, because all its commits would precede that id.

Without any id, the directories prove nothing: a member that was down since before the first commit, and one with an equally old disk, look the same. If a majority has format 1 logs without a commit, and the other member has compacted commits, all stay `recovering` and say so until a directory is emptied.

Rejected without building them: letting the compacted member exit as foreign, which would tell the operator to remove what may be the only copy of the commits; and comparing the entries' wall-clock times, because clocks can jump.

**Test.** The three `LogIntegrityTest.compacted...` tests, which failed without the fix.

**Cost.** Two such old directories of the same cluster now need an operator. A format 1 directory that holds its cluster's first amendment, uncommitted, counts as foreign once the others have an id; it holds no committed data that they lack. A foreign directory that has no commit itself still went undetected if it or the others had compacted their first command, until [a later fix](foreign-log-without-commits.md).
