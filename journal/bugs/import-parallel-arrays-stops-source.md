# An import that a compound MongoDB index refuses stopped the source

**Found by** a model tester of the connectors.

**How it showed.** A managed collection had an index on two array fields, and an imported document had an array in both (MongoDB error 171). The import committed, the node could never apply it, and every query got 503.

**Cause.** `OwnerIndexes` tried an import only on text, hashed and geospatial indexes.

**Fix.** The dry run has every index, except ascending and descending ones on the scalar key alone. Its indexes are not unique, since an allowed unique index contains the key.

**Test.** `OwnerDocumentTest.refusesImportOfParallelArraysThatACompoundIndexRefuses`, seen to fail without the fix.

**Cost.** An import into a collection with a secondary index writes its rows once more. A source that has already committed such an import stays stopped while the index exists, because the database cannot hold both.
