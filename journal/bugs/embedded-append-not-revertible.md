# An appended field of an embedded source could not be withdrawn

`operator/embedded-append-not-revertible`

**Found by** a model developer, by reading [the record of definitions](../cluster-definition.md).

**How it showed.** An embedded node was started once with an appended field or collection. Although the edit had not taken effect, the earlier file, or one with a corrected type, then stopped it with "field 4 of fragment 0 is stored as orders.fee DATE NULL, but configured as nothing".

**Cause.** The store recorded every configured field when it opened, and wrote a column for it in each new segment.

**Fix.** `RecordedSchema` leaves appended fields out of the manifest and of new segments until a write has a value for one, or a load begins. The node accepts neither before the edit is in effect. Reads already treated a missing column as NULL.

**Test.** `DefinitionTest.withdrawsAppendedFieldsThatHaveNotTakenEffect`, which failed before the fix. `EmbeddedStoreTest.withdrawsAppendedFieldsOnlyUntilTheyHaveAValue` adds flushes and merges.

**Cost.** If the field has an index, the segments are rewritten after its first value instead of at the start. No format changed.
