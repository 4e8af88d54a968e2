# A second forced adoption overwrites a document that was generated again

`operator/second-forced-adoption-overwrites-generated-document`

**Found by** a model developer, by reading, as a limit of the [fix for file imports](forced-adoption-recreates-partial-document.md).

**How it showed.** Generate dossiers into PostgreSQL and amend the carrier of dossier 1. The owner deletes it, the adoption is forced, and `import --generate 1` creates the id again. A second forced adoption changed the new dossier's carrier from `C0015` to the amended value.

**Cause.** `ReimportedIds` treated a generated import like one whose ids are unknown, for which it counts only the ids that an amendment has deleted. The log lacks the owner's delete.

**Fix.** A generated import creates every id within its bounds, so the replay skips all earlier amendments of those ids.

**Test.** `RegeneratedIdsTest`, on separate processes, which failed without the fix. Its first version amended the new dossier too, and passed without the fix, because the merged change takes its values from the latest image.

**Cost.** A range check for each amendment and generated import. Not measured.

**Limit,** by the code. Release 376e76e logged no bounds, so its imports count only dropped ids.
