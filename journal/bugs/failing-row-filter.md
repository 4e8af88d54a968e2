# A failing row filter quoted hidden values, and stopped the feed

Fixed. A model tester of policies found both.

**How it showed.** Under `(attributes ->> 'level')::int <= 2`, one document with a text there put that text into the errors of queries, histories, amendments and the feed. After its correction, that version still failed the feed and the history forever.

**Cause.** `DocumentAccess.permits` threw the interpreter's error, and a query evaluates the row filter as a part of its own.

**Fix.** `permits` counts such a version as hidden. A query still fails, but with a fixed text. A wrapping expression would have kept the messages of the user's own errors, but view nodes of 0.3.0 could not decode it, and it would stop the filter's pushdown.

**Cost.** Under a row filter that can fail, a query's own errors lose their text too, except a division by zero.

**Test.** `PastVersionsTest.versionOnWhichTheRowFilterFailsIsHiddenAndNeverQuoted`.
