# docfed wrote to a writable MySQL replica

**Found by** a model tester of MySQL sources.

**How it showed.** A deposed primary, first in the URL, restarted as a replica without `read_only`. docfed wrote its ledger and the seemingly lost amendments there, which stopped the replication.

**Cause.** Sessions chose their host by `read_only` alone, and only the stream asked whether it replicates.

**Fix.** `Sessions` skips a replica among several hosts. The writer refuses one on each new connection, and again before it changes the ledger or ends another session's transaction.

**Test.** `WriterSessionTest.writesNothingToAWritableReplica`.
