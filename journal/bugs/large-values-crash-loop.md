# Long values put a source in a permanent crash loop

`storage/large-values-crash-loop`, `storage/large-values-repeated-update`, `access/source-change-log-heap`

**Found by** model testers of the storage and access areas.

**How it showed.** With a heap of 256 MiB, both replicas of an embedded source exited with `OutOfMemoryError` after 31 small amendments of orders that each had 100 items of 80,000 characters. They also exited after about 120 amendments of one document with a field of 1,000,000 characters, whichever field changed, and after 1,060 with the default heap. Every restart exited again while it opened the store.

**Cause.** The store flushed by counts of documents, rows and changes, assuming 300 bytes a row. It copied each changed collection of up to 1,024 rows to the heap, kept every change with its before-image until a flush, and read all of them when it opened. The limits, and those of the resident history, were also for each store, although a process has one store for each slice of a view.

**Fix.**
- The change log keeps only the keys of before-images, and counts its bytes. So do the rows that are copied from segments.
- A fragment above 1 MiB is patched instead of copied, and so is every fragment once the copies reach a sixteenth of the heap.
- All stores of a process share a `HeapBudget` of an eighth of the heap. A store flushes in the background at half of it, and a writer flushes by itself beyond it. The resident history has a shared budget too.
- Opening decodes the log entry by entry, and flushes between steps, so a log that an earlier release left larger than the heap opens.
- While a segment is written, values that average over 1 KiB get a sixteenth of a dictionary's heap, and a phrase has at most 1 KiB. Before, each text column could take two eighths of the heap.

**Test.** `LargeValuesTest` runs repeated updates, one write to many large documents, 60 stores and an oversized log in a heap of 56 MiB. Each ran out of memory before the fix.

**Cost.** Not measured. A commit of more rows than fit an eighth of the heap rewrites its document more often, and many distinct long values that repeat take more disk. The format is unchanged.
