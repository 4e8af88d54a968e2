# Restoring a cluster

## Commit numbers

A snapshot and a document's version are both commit numbers. A restored log continued at the backup's
head, so a stored `snapshot` or `expected_version` of the lost history came to name other data.
The lost history cannot be consulted, and the same backup may be restored any number of times.

| option | result |
|---|---|
| Skip a fixed count of numbers | Two restores of one backup skip to the same number. |
| A restore counter in the cluster's directory or the backup | The first may be lost, and the second read-only or copied. |
| A random gap, or the clock of `restore` | `restore` runs on each machine, and the members must agree. |
| An epoch beside the number | It changes the API, in which both are integers. |
| **`restore` opens a gap, and the next commit closes it at its entry's wall time in microseconds** | Chosen. Only this one was built. |

The entry's time is replicated, so the members agree. No log commits once a microsecond, so a history's numbers stay below
the clock, and below those of every later history. If the clock is wrong, numbers still increase, and two histories
collide only if they start within as many microseconds of each other as they have commits.

Only the archive assumed consecutive numbers: in listing all commits and in testing a position. Sources, cached views, history and
`docfed verify` compare numbers. Two places subtract them: a search skips a cached view that lacks the first commit after a gap, and a source's
`lag` spans the gap until the node applies its first commit after it. The gaps follow the stored state, which is unchanged without one.

## Unmapped data

An export reads mapped fields, so a database that was filled from one had lost its other columns without a message.

Carrying them was rejected. They have no before-images, so an export could not read them at its snapshot. The owner's triggers, sequences and
other tables would still be missing, and the database's own dump has all of these.

`backup` looks for data, not for columns, so a column that is all NULL needs no option. It records the names, because an empty MongoDB database
cannot tell `restore` what it once had. A replica copy has no operator to ask, so it is refused. `backup` and `restore` with the option give the same copy on request.

Opening a managed store adopts its tables, so `restore` tests that a database is empty through the store's provider, which only reads.

## Databases that a restore leaves out

Testing `--except` led to two states that a node took for current.

- **An empty database and an empty directory.** Adoption left no trace in the log, so the node adopted the empty tables and answered without the rows.
  A write-once flag in the log's metadata fixed that, but not two databases with different rows. See the next section.
- **A part of a lost commit.** A large amendment or a MongoDB import takes several transactions, and only the last moves the position. The node now asks the log for that commit too.

## Comparing adopted databases

Replicas on databases with different rows both became ready, and so did a MongoDB node on another copy. `AdoptionTest` reproduces both.
The log's metadata now holds a checksum of the initial rows. An empty database has one too: with a flag for "has rows", an empty replica that started first stayed ready.

| Question | Choice | Rejected |
|---|---|---|
| When to compute it | On request, before the first commit, at the cost of one more scan at adoption (not timed) | Reusing the PostgreSQL store's file. It describes the directory's first database, and an emptied directory has none. |
| Where a node keeps it | In the store's journal, so a dump carries it past later commits, and a restart reads one record | The node's directory, for the same reason |
| When to record it | After the id check, so that the owner can still correct a conflict. An added source checks its ids later, so its only replica may replace the record until it is attached. | At open |
| When to compare it | At each recovery, and again before the first commit is applied | Only before `ready`: the replay has changed the rows by then. |
| How to replace it | A file that the node consumes, which adds a write-once generation. Replicas look for a new generation every second. | A mutable key, which a delayed write could revert; a setting, which would stay on |

A replica's copy or a backup takes the recorded checksum without a scan, because it may include commits. So does a database to which an earlier build has applied commits: its initial rows are gone.

## Triggers, generated columns and sequences

A restore inserted its rows like an import, so the owner's triggers fired again and doubled a ledger.

| Option | Result |
|---|---|
| `session_replication_role = replica` | It needs a superuser, disables foreign keys, and still fires `ENABLE ALWAYS` triggers. |
| Disable the triggers for the copy alone | The replay of the commits after the backup repeats their effects too. |
| Disable them until the node is ready, and leave them so in between | A release or a crash would leave the owner's triggers off. |
| **Disable and enable them inside each transaction, from the copy until the node is ready** | Chosen. A journal record carries that state across restarts. |

A commit that the lost tables had not applied yet now has no effect at all. docfed cannot know which those are, and a missing ledger entry is easier to find than a doubled one. After the database's own dump is restored, the other tables are as old as the position, so that replay fires triggers as before.

A trigger that fills an unmapped `NOT NULL` column must fire. `pg_stat_xact_user_tables` shows whether it has written elsewhere, and the restore then fails. The first guess was that such tables had been restorable before. They had not: the staging table copied the constraint but not the trigger. A copy's staging table now has only the mapped columns.

Sequences advance in every write, because no code of docfed runs at a release. `setval` could move a sequence back that other tables share, so distances up to 1,000 use `nextval`.

## Items that format 1 omitted

Replicas used to compare item counts, so that a backup without headerless items stayed usable where no replica had them. A shard with one replica compared nothing. The upgrade now always commits a checksum of the item keys, at the cost of one scan of them (not timed), and the comparison only selects the replica that records it. Recording it only where headerless items exist was rejected: a create may have given them a header since the backup.

A restore of the whole cluster also restores a log without that checksum. There, the backup's own files show which documents have no row in the source's part of the header. Whether they had items is unknown, so the refusal can be a false alarm, and has an option.

## Increments and points in time

Losing two log disks lost everything since the last full backup.

| option | outcome |
|---|---|
| Archive the Raft entries, and apply them again | Exact for every command, but the Raft log keeps only 128 to 256 MB, so an archiver that stops for a day breaks the chain. |
| Copy the whole archive, and rewind it | The state has no undo, and each copy costs the whole history. |
| **Archive the commit records with their chunks** | Chosen. The archive keeps them permanently. |

A restore appends each record through the state machine, which rebuilds the indexes and computes the checksum again. So a missing, foreign or damaged file cannot pass. The sources then replay from the restored log, as after any restart.

A record does not hold a baseline's rows or the metadata of a definition, so such a commit ends the chain. [Backup storage](backup-storage.md) covers what follows then, live sources, S3 and encryption.
