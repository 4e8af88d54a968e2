# A search that read long texts made a PostgreSQL source node exit

`access/postgresql-fetch-exhausts-heap`. Found by a model tester of access control.

**How it showed.** With a heap of 256 MiB and 2,000 texts of 200,000 characters, `WHERE note LIKE '%z%'` ended the node with `OutOfMemoryError` within about 2 s, managed or read-only.

**Cause.** `FetchQuery` let the driver buffer 4,096 rows, or 1,024 with a cursor, of any size.

**Fix.** The statement keeps a running sum of `octet_length`, and returns NULL for the texts that follow `maxBytes` or lie beyond `maxRows`. The rows themselves remain, because a filter on the sum would make the server scan to the end. The reader verifies that each row it encodes has its texts. A first version allowed twice `maxBytes` for other server encodings, and failed the test; the store requires UTF8 anyway.

**Test.** `LongTextFetchTest` counts the transferred bytes. Its three tests of that failed without the fix. In the tester's script no node exits any more, but its four concurrent searches over 1 GB each reached their timeout of 15 s, on 4 cores shared with two other clusters.

**Cost and limits.** A fetch of texts has one window function more, and another for each block of items. That cost was not measured.

**Sorting was checked too.** A find has no byte limit, but the mediator does not ask one for a text's sort values. With 3,000 texts of 100 KB and a heap of 256 MiB, `ORDER BY` with and without `LIMIT`, and `max`, answered on a managed and on a read-only source, one query at a time.
