# An import stopped silently at a damaged gzip member

**Id:** `operator/import-ignores-damaged-gzip-member`

**Found by** a model tester of the operator area.

**How it showed.** A file made by `cat a.jsonl.gz b.jsonl.gz` had a damaged header in its second member. The import committed 50 of 100 documents and exited with 0.

**Cause.** `GZIPInputStream` takes any failure to read a later member's header for the end of the input.

**Fix.** `TextStreams`, which serves JSON Lines, CSV and `POST /v1/imports`, uses Commons Compress, which refuses a damaged header and trailing bytes. A read error in a CSV file now names the file and the line.

**Test.** `InputFileTest.readsEveryGzipMemberOrFails`. It was seen to fail without the fix.

**Cost.** One more library.
