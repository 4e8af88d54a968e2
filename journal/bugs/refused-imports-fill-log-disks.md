# Refused imports kept their space on the commit log's disks

`core/refused-imports-fill-log-disks`

**Found by** a model tester of the core.

**How it showed.** A file of 50 MB whose last line repeated an id was imported several times. Each attempt left up to 170 MiB on every log node's disk of 512 MiB, and the corrected file was refused because the disk was too full.

**Cause.** Abandoning an import wrote only tombstones. The chunks stayed in the archive's files, in the snapshot that links them, and in the Raft log. Only further uploads would have compacted those, and they were refused. Even a truncation freed little: JRaft deletes only table files below level 0, and its defaults keep up to 1 GiB of write-ahead log. Also, the check of free space counted one shard's chunks and only the leader's disk, and a killed importer's chunks stayed for a day.

**Fix.**

- `RaftLogOptions` gives the Raft log files of 16 MiB that leave level 0 at once, and 32 MiB of write-ahead log.
- Below 2 GiB of free space, each member's `SpaceReclaimer` compacts the key ranges of deleted chunks, if the live data that may be rewritten fits, and truncates the Raft log to a new snapshot. The ranges come from the archive, so they survive a restart. The log keeps its last entry, which recovering members ask for.
- `MemberDisks` counts all shards of an import, against the fullest disk of the members that answer.
- An importer renews a lease in the log every 5 s. The leader abandons an import an hour after the last renewal, or after 30 s if a member has less than 2 GiB. It proposes this as a command, because a shorter timeout in the state machine would change what a replay of older entries decides.

In the script, at least 335 MiB of 425 were free after each of six refused imports, and the corrected one committed. Two imports of 400 MB were refused without a node exiting, and 39 s after an importer was killed the free space had risen from 295 to 411 MiB.

**An attempt that was dropped** compacted the Raft log through reflection on three private fields of JRaft. It also truncated entries that a lagging member still needed. That member would have had to copy the whole archive onto a nearly full disk, so the reclaimer now waits until all members have applied them.

**Test.** `DiskSpaceTest`. Four of its tests were seen to fail without the reclaimer and with the old check, and one also with JRaft's default options. `StagedImportTest.renewsTheLeaseOfItsChunksInTheLog` covers the renewal.

**Cost.** No space is freed while a member is down. An import of several shards is refused sooner, and so is one that only a follower has no room for. With little space, an importer that is paused for 30 s must be run again. The Raft log flushes more often; its speed was not measured.
