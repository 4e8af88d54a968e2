# A view's build put every mediator in a crash loop

`views/view-build-exhausts-heap`

**Found by** a model tester of the views.

**How it showed.** Seconds after an import of 30,000 documents with a text of 20,000 characters, a mediator with a heap of 512 MiB and the default view exited with `OutOfMemoryError`. It repeated the build at every start.

**Cause.** A batch was 16,384 documents of any size, and each build thread held four batches.

**Fix.** The shards of a batch share a byte limit, a sixteenth of the thread's part of the heap. The batch ends at the first id that some shard has not read. The builder requests the rest next, at most twice as many ids as the last batch held.

**Test.** `ViewMaintenanceTest.buildEndsEachBatchAtTheByteLimit`.

**Cost.** Not measured. With the default thread count, documents above about 2 KB need more round trips, and sources with short rows are read up to twice.
