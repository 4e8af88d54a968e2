# Another cluster's commit-log directory of format 1 replaced the log

`storage/foreign-log-directory-without-id`

**Found by** the model developer who fixed [log-directory-before-restore](log-directory-before-restore.md), as the case that fix left open.

**How it showed.** Two clusters of the previous release were killed, and one was upgraded. One of its commit-log nodes was then started on the other cluster's directory, whose archive had never been flushed and whose term was higher. The node led term 8, and an acknowledged amendment was reported as `aborted`.

**Cause.** Recovery compared only the archives' ids and positions. Format 1 has no id, and the archive has no write-ahead log, so a killed node can have its whole history in the Raft log alone.

**Fix.** Probes also carry a `RaftLogSummary`. If one of two members has no id, they hold different histories if:

- both Raft logs start at index 1, and their first commands differ. An entry holds the leader's clocks, so it is unique;
- the first commit, which such a member finds by replaying its Raft log in memory, is not in the other's archive;
- the member without an id has applied as many entries as one with an id;
- its log would win an election, although it ends before what the other has applied.

The foreign node now exits, and a directory of the same cluster from before the upgrade still catches up. Both were run with directories of the previous release.

Rejected without building it: barring a member without an id from elections. As a follower it would still keep foreign entries whose term and index match the leader's, and at the first start after an upgrade no member has an id.

**Test.** `LogIntegrityTest`: `memberWithUnflushedFormatOneDirectory...`, `foreignFormatOneDirectoryStops...` and `memberWithoutIdIsForeign...`, all seen to fail with the comparisons disabled.

**Cost.** Four more numbers at the end of a probe, which are optional. A format 1 node that died with its cluster's very first command uncommitted, and never ran again, counts as foreign; it holds no committed data. One case cannot be told from two lagging members: at the first start after an upgrade, a cluster without any commit gets a foreign directory whose Raft log has been truncated, which takes 256 MiB of history. [A later fix](foreign-log-replaces-log-without-commits.md) makes the members wait then.
