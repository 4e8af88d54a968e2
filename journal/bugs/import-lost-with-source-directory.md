# An acknowledged import had only one copy

**Ids:** `known/import-lost-with-source-directory`, `known/import-lost-after-database-failover`

**Found by** a model tester of the known defects.

**How it showed.** With default settings, 10 documents were imported, and the source's directory was then lost. The node stayed `recovering` for good, with "it lacks the documents imported by commit 2", although the commit log was intact. The same happened when a managed PostgreSQL source failed over to a standby that lagged behind the import.

**Cause.** An import's commit held only manifests. The rows were staged in the store that they went to, and nowhere else.

**Fix.** For a shard with one replica, and for every external shard, `LoggedLoad` also uploads the documents to the commit log in chunks, and the manifest counts them. The log keeps the chunks for good once the import commits, and deletes them only together with a record that it can never commit. A node that reaches such an import without its rows stages them from the log. Imports that precede a forced adoption are skipped. Imports of earlier releases stay uncovered.

**Test.** `ImportCopyTest`. `BackupTest` asserted that such a node asks for a backup; it now expects the documents, and still restores the node afterwards. No run without the fix is on record.

**Cost.** Each commit-log node stores such imports permanently, and the import waits for those uploads; neither was measured. The log refuses an import when its disk is nearly full. The new commands make the log's format version 2.
