# A forced adoption deletes documents that were dropped and imported again

`operator/forced-adoption-deletes-import`

**Found by** a model tester of the operator's tools.

**How it showed.** Drop a document and import its id again (the way to repeat a faulty import). Later, release the PostgreSQL database, let the owner add an unrelated row, and force the adoption. The replay applies the drop and skips the import. The acknowledged document is deleted from the owner's table and missing from complete answers. The earlier backups no longer restore the shard. The control (a create instead of the import) passes.

**Cause.** `Adoption.replacesImport` and `LogFollower.tryApplyImport` skip every import up to `forcedSnapshot`, while all amendments are replayed over the final rows.

**Fix.** `ReimportedIds` reads the ids of the logged imports, and the replay skips the amendments that precede a document's import. If the log lacks an import's documents, every [dropped](earlier-import-skips-forced-replay.md) id within its bounds counts as imported, so a row that the owner has put back under such an id stays.

**Test.** `ManagedBackupTest.forcedAdoptionKeepsAnImportOfADroppedId`, which failed before the fix.

**Cost.** One more read of the log, and the deleted ids in memory, at a forced adoption. Not measured.
