# Going back from a rename with an appended field is refused

`known/withdrawn-rename-is-refused`

**Found by** a model tester of the managed databases.

**How it shows.** One edit follows a renamed PostgreSQL column and appends a field. The source restarts with it, and the mediator does not. The owner renames the column back, and the source restarts with the earlier file. It refuses its database, although no value has changed.

**Cause.** The [stored mapping](withdrawn-mapping-loses-writes.md) names a column that no longer exists, and the earlier file lacks one of its fields. `MappingChange` cannot tell that from a dropped column that held amendments, and refuses both. The table's checksum could not decide either, because the scan omitted the withdrawn field's column. For the same reason, a pending field could not be corrected to a type that its earlier column cannot hold.

**Fix.** The scan hashes a column without a field by its catalog type, so the checksum decides, as after any rename. An earlier column counts as present if its type is unchanged.

**A trap.** The store skipped the scan for a withdrawn field, even if a rename in another table had kept the node from comparing the mappings. Only the removed refusal covered that, so the store now scans then.

**Tests.** `WithdrawnEditTest.returnsFromAnEditThatFollowedARenameAndAppendedAField`. In `AppendedFieldTest`: `opensAfterARenameAndAFieldAreWithdrawn`, `refusesOtherValuesIfAFieldAndARenameInAnotherTableAreWithdrawn` and `verifiesTheTableAfterAnAppendedFieldIsCorrectedToAnotherType`. Each was seen to fail without the fix.

**Cost.** One scan when going back from such an edit.
