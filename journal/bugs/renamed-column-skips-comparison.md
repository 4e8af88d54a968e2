# An edit that followed a renamed column could change other values

`databases/renamed-column-skips-comparison`

**Found by** a model tester of the managed databases.

**How it showed.** The owner renamed a column of a PostgreSQL collection's table. One edit followed that name, and also replaced a header field's constant by a column with other values. The source became ready, and answered with those values under the old `_version`. The same happened if the edit exchanged the columns of two header fields, which moved an acknowledged amendment to the other field. Without the rename, the edit of the constant was refused.

**Cause.** The earlier mapping no longer opens, so `MappingChange` relied on the tables' checksums alone. Those have no constants, and matched the columns by name while all of a table's earlier names were still mapped.

**Fix.** `MappingChange` compares the edited mapping with a copy of it that has the earlier constants. `ChecksumSignature` always matches the columns by field, unless it is from an earlier release, which recorded no fields.

**Test.** `MappingComparisonTest.comparesAReplacedConstantIfAColumnIsRenamedToo` and `AppendedFieldTest.refusesExchangedColumnsIfAColumnOfAnotherTableIsRenamedToo`, both seen to fail without the fix.

**Cost.** One more scan for an edit that both follows a rename and replaces a constant.
