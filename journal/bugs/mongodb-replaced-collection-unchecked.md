# MongoDB accepts any values once a collection's old name is gone

`operator/mongodb-replaced-collection-unchecked`

**Found by** a model tester of the operator area.

**How it showed.** The owner copies a managed collection, and an amendment commits. With the cluster stopped, the owner drops the original and maps the copy. `cluster up` succeeded, and a query returned the old value under the new `_version`. The same happened if one edit followed a renamed collection and also mapped a property with stale values.

**Cause.** If the earlier mapping did not open, `MappingChange` assumed a rename, and relied on the store's checksum. Only PostgreSQL has one.

**Fix.** The comparison reads a missing table or collection under its edited name, with the earlier columns. MongoDB accepts that name only if it has the missing collection's UUID, which the checkpoint holds.

**Test.** `OwnerDocumentTest.refusesACopyOfADroppedCollection` and `acceptsARenamedCollection`, both seen to fail without the fix. Only the tester's script covers a rename together with a stale property.

**Cost.** One property in the checkpoint, and a scan after a rename. To map an equal copy, keep the original until the edit is applied.
