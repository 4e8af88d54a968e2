# A forced adoption never finished after a file import

`postgres/force-adoption-after-import`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** After a release and the steps for `force-adoption`, the node stayed `recovering` with "it lacks the documents imported by commit 2".

**Cause.** It replayed from position 0, and the release had dropped the staged rows.

**Fix.** A forced adoption records the log's head, and the imports up to it are skipped. The file also works for a store that is already waiting at such a commit.

**Test.** `LaterAdoptionTest.forcedAdoptionReplacesEarlierImportsAndBackups`.

**Cost.** None.
