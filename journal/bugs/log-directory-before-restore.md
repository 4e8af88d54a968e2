# A commit-log directory of another history replaced the log

`storage/log-directory-before-restore`, `leads/restore-with-surviving-log-node`

**Found by** a model tester of the storage area, and one who followed up leads.

**How it showed.** After `restore --all` and four amendments, one commit-log node was started with its directory from before the restore, or from another cluster. It became ready, won an election and overwrote both healthy logs: an acknowledged amendment was reported as aborted. In the second report a node that had been down kept its directory during a restore and won the first election: a deleted user's token worked again, and version 3 was reused.

**Cause.** Raft compares only terms and indexes, and nothing identified a history. A restore starts again at term 1, so the older directory had the higher term.

**Fix.** The archive holds a `LogIdentity`. Its `id` is random, and is the first entry of the first leader; the archive is flushed when it is applied. `restore` clears the id, and sets `origin` to a hash of the backup's state. Recovery probes carry both, and each side confirms the other's position by its checksum, which also covers directories that have no id yet. A member opens its `RecoveryGate` only if it agrees with every other member, so Raft's messages need no tag. It exits if it disagrees with a majority.

One backup can be restored twice, so a survivor of the first restore has the right origin. An id is committed on a majority, so it counts as outdated beside newly restored members unless a majority has Raft entries.

Rejected: an id in `FORMAT`, because members are created and restored independently; and erasing a member that has no id, because two such members may hold the only copies of a commit.

**Test.** `LogIntegrityTest`: `memberWithDirectoryOfAnotherCluster...`, `survivorOfEachEarlierHistory...` and `restoredMemberJoinsOnly...`.

**Cost.** A new command, a new key and a longer probe; the commit log's format version becomes 2. Until a foreign directory is emptied, the other members cannot restart, as with any member that is down. A directory with neither an id nor a position stayed undetected until [a later fix](foreign-log-directory-without-id.md).
