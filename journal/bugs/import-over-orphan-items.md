# An acknowledged import dropped rows if a source had rows of that id

`operator/import-over-orphan-items`, `postgres/orphan-item-loses-import`, `mongo-http/mongodb-import-dropped-rows`. Found by model testers of the operator, PostgreSQL and MongoDB areas.

**How it showed.** A source had rows of an id without a header: adopted item rows, items of a removed read-only source's document, or a MongoDB document outside the source's view. An import of that id reported success. The document then showed the old items instead of the imported ones, or did not exist at all.

**Cause.** `StoredIds` asked only the root sources, and only through their views. At attachment, every store keeps an id that it has any row of, and discards the staged document.

**Fix.** A new kind of read, `ReadOptions.includesHiddenRows`, sees every stored row of a managed source. The importer uses it on the root, and on each source that may hold rows without a header (`Federation.mayHoldOrphanRows`) and holds a part of the header or a collection that the document has. A match fails the import with the line and the source. Generated imports check their whole range. The discard at attachment stays, so that replicas replay old imports alike. Rows that an earlier import lost are not in the log, and must be entered again.

**Test.** `OrphanRowsWriteTest.importIsRefusedWithItsLine`, and MongoDB's `HiddenRowsTest`.

**Cost.** More id lookups, and only with an external or removed source. An import needs every managed partition of the header's parts and of its collections.
