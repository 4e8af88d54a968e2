# A forced adoption deletes or recreates the owner's rows

Fixed.

**Found by** a model tester, with one script for each case.

**How it showed.** After a release of the database and a forced adoption, with no warning:

| The owner had | The replay |
|---|---|
| Inserted an item that equals one that an amendment had deleted | Deleted it. |
| Inserted a header whose id had once moved to another partition | Deleted it. |
| Deleted an amended header of a source without collections | Inserted it again. |

**Cause.** The replay inferred from a row's values whether it was the owner's or an older copy's.

**Fix.** The replay is deleted. [A rebaseline](../rebaseline.md) writes no row, and lists these differences for the operator.

**Tests.** In `RebaselineTest` and `PostgresRebaselineTest`: `keepsANewItemThatEqualsADeletedOne`, `keepsANewRowWhoseIdOnceMovedToAnotherPartition` and `keepsTheDeletionOfAnAmendedHeaderInASourceWithoutItems`.
