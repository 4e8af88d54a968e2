# A deleted read-only document matches NOT EXISTS

`clients/read-only-deleted-document-false-match`. **Open:** no fix has been completed.

**Found by** a model tester of the clients and connectors.

**How it showed.** An owner deleted orders together with their items. `SELECT order_id ... WHERE NOT EXISTS (items)` returned such an order in 17 to 27 of 183 runs, as did counts and sums.

**Cause,** from reading the code. One subquery lists the id, and `DocumentFilter` then fetches only the filter's fields, so a deleted document reads as one with empty collections.

**Proposed fix.** Fetch the root's existence in the same read.

**Test.** The script of this name in `docfed-system-tests/src/test/known-issues`, which is expected to fail.
