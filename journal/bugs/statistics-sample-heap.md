# A source with long texts exited when asked for its statistics

`access/statistics-sample-heap`

**Found by** a model tester of the access area.

**How it showed.** After an import of 9,000 documents with a text of 70,000 characters, any search made an embedded source with a heap of 512 MiB exit with `OutOfMemoryError`, and again after each restart.

**Cause.** The sample decoded 8,192 whole rows, and was thinned to 8 MiB only when it was encoded. The PostgreSQL and MongoDB stores, and the slices of views, had the same mistake.

**Fix.** Sampled texts are cut to 512 characters in every store. `RowSample` thins the embedded store's draws while it reads them. PostgreSQL ends its result at 16 MiB on the server, because the driver buffers all of it.

**Test.** The `STATISTICS` case of `LargeValuesTest`, which ran out of memory before the fix, and `StoreConformanceSuite.truncatesLongTextsInSamples` for every store.

**Cost.** The planner takes texts that share their first 512 characters for equal when it estimates a selectivity. Statistics never exclude a document.
