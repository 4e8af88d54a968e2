# A trigger that maintains a total refused valid amendments

**Found by** a model tester of connectors.

| How it showed | Cause | Fix |
|---|---|---|
| Every amendment of items got 400 if the total was in a further part of the header | Only the root's source gets a header row in each amendment, and the computation refuses updates of other rows | `ComputedValues` adds the unchanged part, and keeps it if the database changes it |
| No document could move out: "would destroy data that no field maps: rows of orders" | Every update of a mapped table during the deletes counted, also that of the header which is deleted next | `AffectedDataFinder` counts updates of other documents, and compares the unmapped values of the document's remaining rows |

Beyond 10,000 remaining rows in a table, every update still counts.

**Tests.** `ComputedTotalTest.anItemUpdatesTheTotalOfAFurtherHeaderPart` and `aMoveKeepsTheTotalAndLeavesTheSequence`, which failed before.
