# Expiring captured changes

## Problem

The archive was never trimmed. Amendments add 301 bytes each, and the manual promises to keep them. Owners of live sources write 25 times as often: at 5,000 transactions a second and 1 KB each, 432 GB a day on each member.

## What expires

| option | outcome |
|---|---|
| Truncate the whole log below a commit, and move histories to another table | Rejected. The history needs the same rows, and five checks of managed databases read their shard's commits from the start. |
| Keep only each document's last change | Rejected. A mirror's before-images and a document's items make that a second mirror in the log. |
| **Delete only captures, bulk captures and the chunks of first loads** | Chosen. Followers of other shards notice nothing. |

The chunks of file imports stay. They grow with the data and not with time, and a rebaseline compares a database with them.

## Invariants

- **R1** A reader gets every commit of its shard after its position, or `CommitsExpiredException` with the position from which it could continue.
- **R2** What expires is durable in two places: two replicas, the newest backup and one replica, or an only replica and its database. The log can continue from the newest backup.
- **R3** Nothing above the horizon expires. A document's version, a shard's last commit in a readable snapshot, and every amendment id stay the same.
- **R4** The log still tells its own positions from foreign ones.

## Mechanism

The log knows neither the replicas nor the backups. So the replicas of the first live shard compute the limit every 30 s: they have each mirror sync its store and report its position, and read the newest backup from the metadata. The log refuses the limit under another version of the definition. Storing each replica's position in the log was rejected, because a removed replica would hold retention back for ever.

Age is measured by the log's own clock, so a wrong wall clock deletes no history.

One command first deletes about 1,000 keys that *earlier* commands have expired, and then raises the limit. A reader works on the store without a snapshot, so a deletion could make its scan skip a commit silently. With this order, the new limit is published before any deletion, and a query that sees the limit change runs again.

For R4, the first plan accepted any position below the limit. But a managed shard that is restored from a backup stays at the backup's position, which may be a capture, for as long as it has no commit. So 4 bytes of each checksum stay: 570 MB a day if 33 sources commit 50 times a second.

A history with a row filter restores earlier headers by undoing later commits. With an owner's change missing, it would show an amendment from a time when the user could not see the document. Below the document's last expired version, it now assumes nothing about the header.

## Measurement

The state machine alone on RocksDB: 600,000 captures of three random 1 KB documents, with 94 MB retained. While 1.7 GB were written, the archive stayed between 130 and 350 MB, with only RocksDB's own compactions. A capture took 0.1 ms to apply. One deletion step took 5 to 7 ms at the median and about 40 ms at p99, on a machine with a load average above 100, and covered about 100 captures.

## An only replica without a backup

At first it held everything back, because the log was its second copy. Since a lost mirror is [loaded again](live-reload.md), its database is that copy. The rows are there, the ledger proves that it has every amendment, and amendments never expire. Only the owner's earlier values are lost, as with any expiry. `LogRetentionTest` gives one such replica an empty disk and another an old one, after their changes have expired.
