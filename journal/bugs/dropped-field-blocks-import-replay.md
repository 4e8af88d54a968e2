# After a field was dropped, an empty node could not replay an import

Fixed.

**Found by** a model tester of edits.

**How it showed.** A node with an empty directory stayed `recovering`. For a generated import, any dropped field did that. For a file import, it was the source's only header field.

**Cause.** Both were replayed under the active definition. The generator refused the schema, and its exception also ended the attempts to copy a replica. `DocumentDecoder` refused a header row for which the source had no view.

**Fix.** A generated import is computed and checksummed under the version of its own commit, and then projected. That also covers views, collections and ranges that were added since. A refusal of the generator falls back to a copy. The decoder skips a header row that has no value left.

**Tests.** `DroppedDataTest.emptyNodeReplaysAnImportWithItsDroppedHeaderPart` and `ShardRangeTest.emptyNodeGeneratesAnImportAgainAfterFieldsWereDroppedAndAdded`.
