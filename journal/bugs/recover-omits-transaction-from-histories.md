# After `recover`, a transaction is only in its first document's history

**Found by** a model tester of backups.

**How it showed.** Three documents had a transaction's values, and two had no history.

**Cause.** A database recorded only the first document, and the first database to be recovered committed the id.

**Fix.** The record has all of the shard's documents, after the fields that format 3 reads. The survey merges the databases' records, and one commit lists all documents. Records of format 3 still have only one.

**Test.** `RecoveryTest.listsATransactionInTheHistoryOfEachOfItsDocuments`. It failed without the fix.

**Cost.** The survey keeps the later amendments of several shards in memory.
