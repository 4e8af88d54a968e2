# An XLSX escape completes the text before it

Fixed.

**Found by** a model tester of the export.

**How it showed.** The text `_x0041` followed by U+0001 was written as `_x0041_x0001_`, which reads back as `Ax0001_`.

**Fix.** An underscore before `x` and four hexadecimal digits is escaped whatever follows.

**Test.** `ExportTest`.
