# An HTTP search misses a document that matches throughout

`clients/http-value-list-misses-document`. **Open:** no fix has been completed.

**Found by** a model tester of the clients and connectors.

**How it showed.** The owner changed a record from `PACKED` to `NEW` during `status IN ('NEW', 'PACKED')`. The answer was marked complete, and lacked that document.

**Cause,** from reading the code. `RequestPlanner.addFilters` makes one request for each value, and only the pages of one request are confirmed.

**Proposed fix.** Send no filter on a mutable field that takes several requests, or repeat them until two rounds agree.

**Test.** The script of this name in `docfed-system-tests/src/test/known-issues`, which is expected to fail.
