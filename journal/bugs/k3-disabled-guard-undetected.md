# Managed rows changed or vanished unnoticed

`postgres/k3-disabled-guard-undetected`, `postgres/unlogged-table-emptied`, `postgres/partition-rewrite-undetected`, `postgres/detach-pending-hides-rows`, `postgres/enum-rename-answers-changed-values`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** The node stayed or became `ready`, and gave complete answers with other rows, after each of these: an `UPDATE` between `DISABLE TRIGGER USER` and `ENABLE TRIGGER USER`; `SET UNLOGGED`, a crash and `SET LOGGED` (0 of 105 documents); `ALTER COLUMN ... USING` on a partition while it was detached; a pending `DETACH PARTITION CONCURRENTLY` (100 of 200 documents); and, for a fraction of a second, the renaming of an enum label.

**Cause.** A table was scanned only if both a file and a column of the parent had changed, and never because of its triggers. The list of partitions included pending ones. Statements relied on plan invalidation to notice DDL, which misses enum labels and a partition's DDL. `DISABLE TRIGGER` also takes no lock that blocks reads.

**Fix.** The catalog version and the recorded layout now include the file and the guards' `xmin` of every partition, and any change causes a scan. Each read, or batch of reads, ends with a volatile comparison of the version, which therefore sees all that the read has seen. After DDL the node also checks persistence, and sets the guards to `ENABLE ALWAYS` again. Tables of up to 32 MiB are scanned while calls wait; for larger ones the node is `recovering`.

**Test.** `ChangedRowsTest`.

**Cost.** One catalog query for each batch of reads and each write, which grows with the number of partitions. On a busy machine, the median of a single small read rose from 0.10 to 0.26 ms, and that of a trial and its write, with all of this release's changes, from 3.0 and 3.9 ms to 6.6 and 7.0 ms in two runs. `VACUUM FULL`, `CLUSTER` and the first start of this release each cause a scan.
