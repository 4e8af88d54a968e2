# A kill during a small write cost a view its whole slice

Fixed. No data was lost, and no answer was wrong.

**Found by** reading, while a model engineer traced [an intermittent failure](../test-suite.md#intermittent-failures) of `ImportHistoryTest`.

**How it showed.** A node that was killed while it stored two or more fetched documents deleted that slice at its next start, and built it again from the sources.

**Cause.** `Slice.writeParts` wrote each document separately, and a slice with a partly written version does not open.

**Fix.** Documents of one part each, up to 4,096 rows and 4 MiB, are stored in one write. A larger document still takes several, so a kill in between still costs a rebuild.

**Test.** `SliceCrashTest` opens the files as they are before each part. It failed without the fix.
