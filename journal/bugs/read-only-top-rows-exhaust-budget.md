# A top-k sort of read-only documents needs memory for every row

`clients/read-only-top-rows-exhaust-budget`. **Open:** no fix has been completed.

**Found by** a model tester of the clients and connectors.

**How it showed.** `SELECT * ... ORDER BY price * quantity DESC LIMIT 10` over 1,000,000 read-only documents got 413 with a mediator heap of 512 MiB. Commit 77807e3b answers it.

**Cause,** from reading the code. `RetainedDocuments` keeps an entry for every scanned document, also for those that the sort discards.

**Proposed fix.** Carry the file offset in the tuple instead of a map by id.

**Test.** The script of this name in `docfed-system-tests/src/test/known-issues`, which is expected to fail.
