# A repair or an edit ends the protection of a continuous backup

**Found by** a model tester of the known bugs.

**How it showed.** A machine died, and the controller repaired two replicas. The full backup that this demanded failed, because the machine also had a managed database's node. A restore lacked 311 of 481 acknowledged amendments, and `cluster status` said nothing.

**Cause.** Versions of the definition, rebaselines, first loads and imports into replicated shards ended the increments.

**Fix.** [Increments hold every commit](../backup-storage.md#increments-hold-every-commit). The command reports its reach and any gap to the log (`BackupStatus`), for `cluster status` and the metrics.

**Test.** `IncrementGapTest`, in which every further full backup fails, and `BackupUnderLoadTest`. Both failed without the fix.

**Cost.** While the command runs, the log keeps every file import. The command writes one record every 10 s, and each import reads it. A restore always opens the log's copy once more.

**Remains.** Rows that a managed database brings itself are in no backup until the next full one. The restore names that commit, and keeps all others with `--except`.
