# A top-k sort of read-only documents needed memory for every row

`clients/read-only-top-rows-exhaust-budget`

**Found by** a model tester of the clients and connectors.

**How it showed.** `SELECT * ... ORDER BY price * quantity DESC LIMIT 10` over 1,000,000 read-only documents got 413 with a mediator heap of 512 MiB. Commit 77807e3b answers it.

**Cause.** `RetainedDocuments`, from the fix of `read-only-false-match`, kept a map entry for every scanned document, also for those that the sort discards.

**Fix.** The temporary file is now a hash table with chaining. Each record has its id and the offset of its bucket's previous record, and the heap has one offset for each bucket, at most 8 MiB in all. When the buckets double, both halves continue the old chain, so nothing is rewritten.

Carrying the offset in the tuple was not tried. A document passes through groupings, `DISTINCT` and derived tables as its id, and each of them would have needed the further column.

**Test.** `RetainedDocumentsTest` retains 200,000 documents within 512 KiB. Without the fix they took 12.6 MB, or 26.7 MB with text ids. The tester's script then got its 10 rows in 13 s, and its control, which names the columns, in 9 s (one run each, on four shared cores).

**Cost.** Reading a document follows its chain, which grows by one record for each further million documents. The sort still fetches every document whole, and writes it to the file, which counts towards the query's 16 GiB.
