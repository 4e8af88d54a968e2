# Review of the embedded store

A model that had not written the module read all of its product code, for edge cases and against the project's style.

## Faults fixed

| Fault | Fix |
|---|---|
| A spool was read back from disk without a checksum, and the segment's checksums then covered any damage. | A CRC-32C for each chunk, computed on the copy that is decoded. |
| A page of a segment under construction could be written, evicted and read back before its checksums were computed. | `WriteChecksum` follows the writes in any order, and is compared with the bytes that the checksums cover. |
| The footer was verified in the mapping, and then read from it again. | One copy is verified and decoded. |
| The JVM reports an unreadable mapped page as `InternalError`. That did not stop the node, and ended the scrub thread. | It is a `CorruptSegmentException`. |
| The scrub took every missing file for a merged one. | It asks the manifest. |
| A dictionary's string cache had a limit on the count, but not on the size. | At most 64 KiB. |
| A store that is not durable had an exception to `StoreWrite`'s rule for a `_version` of 0, which no caller needs. | Removed. |
| The mediator's spools for a large `create` and for sorts had no checksums, and a crash left the first in the temporary directory. | Both use `RecordSpool`. |

## Structure

- `SchemaCheck` had two jobs, and is now `StoreDescription` and `ChangeCheck`. So had `SegmentVerifier`, now `Scrubber` and `ReadValidator`.
- Prefetching and verifying rows moved from `Table` to `RowSection`. They had found the rows through the address of an unrelated field.
- The hash of the stored format moved from the builder's heap set to `Utf8Key`. Reading a word of an array is written once.

## Read and left as it is

- The encodings showed no fault at their edges: 64-bit spans, codes of 0 and 57 to 64 bits, columns of only NULL, empty strings and dictionaries, 10-byte varints, overflowing sums, and the id 2^63-1.
- `IdIndex.Numeric` needs a span below 2^63, a top-k needs a number field, and strings must be valid UTF-16. The parsers and the configuration refuse anything else.
- `ByteStringSet` and `PackedArray` are written by hand. fastutil has no string set without an object for each entry, and no packed array in a mapping.
- RocksDB recovers a damaged log up to the damage, so the node starts from an older state and catches up. A stricter mode could also refuse the torn end that a power loss leaves.
- The scrub's day counted from the start of the process, so a node that restarted daily never scrubbed. The manifest now holds the time of the last scrub.
