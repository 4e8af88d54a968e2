# Wide rows for slow PostgreSQL clients exhausted the heap

`access/wide-row-buffers-heap`

**Found by** a model tester of the access area.

**How it showed.** Connections of one analyst each selected 15 columns of 1,000,000 non-ASCII characters, and read slowly. The mediator ran out of memory.

**Cause.** Only collections were streamed, so a row of 45 MB lay in a buffer and in its direct copy, for which a constant 1.1 MB was reserved.

**Fix.** `DataRowWriter` streams after any value. `ClientOutput` reserves by the size of the largest chunk, which also covers `COPY`'s text rows, since clients expect each in one message.

**Test.** `DataRowWriterTest`.

**Cost.** A row above 512 KiB is encoded twice.
