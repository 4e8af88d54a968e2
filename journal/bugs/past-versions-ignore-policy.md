# Earlier versions disclosed documents that the row filter hides

Fixed, except for queries of a retained snapshot. A model tester of policies found these.

**How it showed.** The feed listed the whole content of a document that had since been classified, although its history gave 404. With a filter `classification IS NULL` on a column that a live source had added, earlier snapshots and the feed showed every classified document. Histories tested earlier commits with a field's adopted value, whatever it had been.

**Cause.** The feed, histories, as-of reads, queries and alerts each had their own rule.

**Fix.** All ask `DocumentAccess.permits` and `PastVisibility`. The latter finds the first snapshot at which the filter's fields are known: the definition that added or adopted them, and then each live source's first barrier. Earlier commits are omitted, earlier snapshots refused, and saved searches resynchronized. The feed also tests each listed document at the head, and keeps only the `hide` of a hidden one. Turning its other entries into `hide` would have disclosed its activity.

The first version read each dropped document's history by itself, after asking all partitions. A model tester of the fix showed that a page then took 83 s after a drop of 10,000 documents, and failed during another partition's outage. `DroppedVersions` reads each commit once, and needs no source (`PastVersionsTest.documentsOfALargeDropAreDecidedByTheLogDuringAnOutage`, which does not test the time).

**Cost.** A feed reader with a row filter that is behind the head reads the listed headers, and so needs their sources. Histories lose the commits from before such a field.

**Remains.** A query that chooses a retained snapshot sees what the policy permitted then. Testing the present too needs every document that has changed since, which is millions in ten minutes at full load, and would make the pages of one snapshot disagree.

**Tests.** `PastVersionsTest.feedOmitsTheValuesOfADocumentThatIsNowHidden`, `LiveFeedTest.filterOnAnAddedFieldShowsNothingFromBeforeItsLoad` and `DatabaseEditTest.withholdsTheHistoryBeforeAFilteredFieldWasAdded`. The last replaces a test that required such a history, and `RecordedHistory` no longer requires the entries of hidden documents, but forbids them.
