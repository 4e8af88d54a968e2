# The feed showed a hidden document while one of its rows was invalid

Fixed. A model tester of clients found it.

**How it showed.** An owner made the row with the filtered field invalid, and later corrected it. A page that spanned both commits listed the document's changes in between to a user with `embargo IS NULL`.

**Cause.** `PastReader` looked for invalid rows only at the ends of a batch. In between, it undid the withholding like a delete, so the field read as NULL. Alerts got the same versions.

**Fix.** It visits every condition of the mirrors within the batch, and reads the affected documents at each commit.

**Cost.** One more read of the log for each batch, and for each change of a condition.

**Test.** `LiveFeedTest.pageThatSpansAnInvalidHeaderPartShowsNoHiddenVersion`.
