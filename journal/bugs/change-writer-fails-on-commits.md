# The feed and histories could not pass some commits, and lost JSON's null

Fixed. Model testers of the core and of policies found these.

| How it showed | Cause | Test |
|---|---|---|
| 500 for a large amendment of a collection that was dropped later | `ChangeWriter` read the first row of parts that are now empty. It skips them | `PastVersionsTest.largeAmendmentStaysReadableAfterItsCollectionIsDropped` |
| 413 for a transaction of 10,000 documents with a long reason | The shared reason was reserved for each document | `RequestLimitsTest.pageOfTheFeedReservesATransactionsReasonOnce` |
| JSON's null read as NULL, also in previews and as-of reads | Those writers omitted `_json_nulls` | `PastVersionsTest.jsonNullIsMarkedAsInTheDocument` |
