# A view kept the sums of a field that was dropped and added again

Found by a model tester.

**How it showed.** A mediator was stopped while `items.p` was dropped and added again. Afterwards `WHERE (SELECT sum(p) FROM o.items) > 0` returned three documents with views, and none without.

**Cause.** A view's fingerprint identified the fields of its sums and filters by name. A node that saw both versions rebuilt the view, but one that saw only the last found the same text.

**Fix.** `ViewContent` identifies every field by its position, which is never reused.

**Test.** `ViewCatalogReaderTest.contentFollowsFieldsThroughChangesOfTheSchema`.
