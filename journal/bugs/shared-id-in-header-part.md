# A reused id still exposed a document if the header was split by field

**Id:** `clients/shared-id-in-header-part`

**Found by** a model tester of the fix in [shared-id-amends-other-document](shared-id-amends-other-document.md).

**How it showed.** One source held the header's first field, `note`. The managed `north` and the read-only `south` partitioned its second field, `region`. The owner of `south` inserted the id of a northern order, and `north` was stopped. An officer with the row filter `region = 'S'` read the northern note in a history and a preview, and overwrote it.

**Cause.** `SourceReader` compared the partitions only for the root part of the header. For any other part, the first row that arrived decided. For a part that only read-only sources hold, the last partition in the federation file did.

**Fix.** Every part that amendments read is compared like the root. If a row filter needs a wholly read-only part, and two partitions hold it, the request gets `SOURCE_ERROR`.

**Test.** `SharedHeaderPartTest`, whose two tests were seen to fail without the fix.

**Cost.** A document with a read-only row of a partly managed part needs every partition of that part, and one more round trip. The new error also reaches users whose row filter hides both rows, as does that of a node that has [detected the id](detected-shared-id-fails-hidden-lookup.md).
