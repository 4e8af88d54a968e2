# A preview accepted amendments that a source refuses

`postgres/preview-misses-source-refusal`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** The preview of a value without a code, or of one that the owner's `CHECK` refuses, got 200, and the amendment 400.

**Cause.** A preview stopped before the prepare, in which a source tries the change.

**Fix.** `PreviewTrial` has each source try the changes without saving or reserving anything. It omits changes of more than 1 MiB, which reach a source only through the commit log, and the create of a user with a row filter, which would be tried on a hidden document's rows.

**Test.** `LaterAdoptionTest.forcedAdoptionReplacesEarlierImportsAndBackups`.

**Cost.** One more round trip. A preview needs the sources that its amendment writes.
