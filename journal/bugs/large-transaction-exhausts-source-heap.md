# Reads beside a large transaction ended a source node

Fixed. A model tester of the core found it.

**How it showed.** After a transaction had dropped a dossier of 500,000 items, 24 reads of an earlier snapshot exhausted a heap of 512 MiB. One as-of read took 55 s.

**Cause.** A transaction's change is one revision of up to 16 MiB. Each subquery, and each window of rows, loaded and decoded all of it.

**Fix.** Readers share one encoded copy of a large revision, and decode only those segments of 256 KiB whose keys they need. Dividing the revision itself was rejected: a node that resumes a partly applied commit counts its parts, so an upgrade at that moment would skip or repeat rows, and a managed database must take a document's rows in one transaction.

**Test.** `LargeBeforeImagesTest.oneLargeChangeIsLoadedOnceForAllWindowsAndReads`.
