# Going back from a rename with an appended field is refused

`known/withdrawn-rename-is-refused`

**Found by** a model tester of the managed databases.

**How it shows.** One edit follows a renamed PostgreSQL column and appends a field. The source restarts with it, and the mediator does not. The owner renames the column back, and the source restarts with the earlier file. It refuses its database, although no value has changed.

**Cause.** The [stored mapping](withdrawn-mapping-loses-writes.md) names a column that no longer exists, and the earlier file lacks one of its fields. `MappingChange` cannot tell that from a dropped column that held amendments, and refuses both.

**Open.** No fix was attempted. The table's checksum could decide, if the store reported whether it was able to verify it.

**Test.** The script of this name, as an expected failure.
