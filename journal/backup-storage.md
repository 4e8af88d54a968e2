# Backups that leave the machine, and keep up

## Problem

Backups went only to a directory, in plaintext. Increments refused live sources. `--incremental --every` exited at the first change of the definition or the placement, which the controller makes unaided, and it never learned of new log members. So "losing the log loses seconds" held only until the first repair.

## Invariants

- **B1** An object is visible only when it is complete. A backup counts only with its manifest, which is written last.
- **B2** A restore authenticates every file that it uses before it changes a node's data.
- **B3** `covered-until` is written after the files that it names, and read before them. So missing last files are an error.
- **B4** An audit file is deleted only after its copy was read back with the same SHA-256.

## Storage

| Question | Chosen | Rejected, and not built |
|---|---|---|
| Interface | Write a whole object through a callback, read it as a stream | A file system provider for S3: renames and syncs have no meaning there. Staging a backup locally needs its size in disk space |
| Client | The AWS SDK's synchronous client, with parts and ranges on threads | Its transfer manager, which needs the asynchronous or native client |
| Credentials and region | Options, variables and profiles | The default chains, which end at the instance metadata service |
| A segment's name | The head that is read before the copy, so the file streams | Its last commit, as before: that is known only at the end, and encryption needs the name first |
| Encryption | Tink's streaming AES-GCM, with the backup's random id and the name as associated data | Tink's keysets, which need Protobuf 4 beside JRaft's 3. The name alone would let two backups exchange files |

A key for a backup that is not encrypted is refused, because otherwise a plaintext forgery could replace an encrypted backup. A rollback of the whole storage is [detected only by state outside it](bugs/backup-storage-rollback.md).

## Live sources

A capture's record has its rows but not its checkpoint, and the log keeps only the newest checkpoint. Storing one with each commit would enlarge 660 commits a second, and be useless after a restore: the slot has moved on. So the replay marks each checkpoint as outdated, and capture resynchronizes. Relying on the continuity check was not enough: a database that is restored with its slot would pass it, with a mirror that is ahead of its position.

An increment also carries a mirror's condition, and the ids of committed attempts, without which capture would roll back a prepared half of an amendment that the restored log has.

Increments do not let the log expire anything: `restore NODE` replays from the running log, which must therefore continue from the full backup. The newest backup's increments thus never lack a commit. An older backup's can, and the member checks the expiry again after each commit that it sends.

## Increments hold every commit

At first every version of the definition ended a backup's increments, and commits were unprotected until the next full backup was complete. That can take hours, and never ends while a shard is down. A second design let through the versions that only move, split or add. It left renames, drops, added sources, rebaselines, first loads and imports into replicated shards.

Now no commit ends them. What a commit prevents is decided at the restore, for each shard. A store that is filled from the backup is like that of a node that was down since then, and such a node already replays its commits under the newest version.

| Commit | At the restore |
|---|---|
| A move, a split or a rollover | An ancestor's file fills a child, and an added range starts empty |
| An edit, also a rename or a drop | Embedded stores are filled under the backup's schema, and open under the later one |
| An added embedded source, or an empty database | Its nodes start empty |
| Nodes or shards of the cluster file | No backup has that file, so the restore checks that the machine's file has a node of each shard |
| A live source's first load or reset | The increment has capture's checkpoint, so capture notices the missing rows and loads the mirror again |
| An import into replicated shards | It went through the log, because the command had announced itself there |
| A managed database's own rows | That one node is refused. docfed never had a copy of those rows, and every acknowledged commit is saved |

For imports, exporting the shard again was rejected: the gap would last as long as the export, after each import. The cost of the log is that it keeps them for ever. An import that began before the announcement is still refused at the restore.

Not built: a backup of the one shard after a rebaseline. It would end that gap sooner than a full backup, and while another shard is down.

The controller's state is metadata, which no commit has. The command saves it beside each version, with `placement.json`, and again when it changes. It may be later than the restored version, so a restore keeps only its hosts, settings and counters. Restoring the full backup's state instead would reuse the names of existing nodes.

## A backup or an import that a split interrupts

Both start again under the new version. Making the split wait was rejected for backups, because a full shard would wait for hours, and it cannot cover an import that begins just before the commit. An import from a pipe or a request copies its first 512 MiB to a temporary file for that.

## Imports during a backup

A backup was refused if any import committed before the log's copy had ended, so one import a second failed 4 of 4 backups. Only an import that the log does not hold matters, and only between the shards' snapshot and the log's checkpoint. The member now announces its checkpoint, and the command starts over at once in that case, before any transfer.

## Measurements

800,000 documents in four shards; 430 MB of backup. Everything ran on 4 cores of a machine with a load average of 33 to 57. `dd` wrote 326 MB/s with a sync, and read 2.4 GB/s. Two alternating runs:

| | Transfer, s | Whole command, s | The command's CPU, s | Written, MB/s | Of the disk's limit |
|---|---|---|---|---|---|
| Backup to a directory | 6.1, 3.4 | 8.3, 5.3 | 15.3, 13.8 | 70, 126 | 22%, 39% |
| Backup to S3, encrypted | 5.5, 4.8 | 8.3, 7.5 | 21.6, 19.1 | 78, 90 | 24%, 27% |
| Restore from a directory | 6.4, 6.7 | 8.8, 9.6 | 28.0, 29.4 | 171, 164 | 53%, 50% |
| Restore from S3, encrypted | 7.1, 6.6 | 11.5, 12.2 | 35.6, 36.6 | 154, 166 | 47%, 51% |

The command alone keeps 2 to 3 of the 4 cores busy, in a JVM that is still compiling, so the disk is not the limit. No profile was taken. The likely cost of a backup is gzip, and zstd is the next thing to try.

## Audit files and disks

The mediator moves its own files, because only it runs on that machine for certain. A copy's name has a hash of its content: two clusters rotate at the same midnight, and one must not replace the other's records. `audit_max_mib` is refused beside `audit_storage`, since it would delete files during an outage.

Every node answers one call with its disk's size and free space. Adding the figures to each role's status would have changed four encodings, and a mediator asks only during a scrape.
