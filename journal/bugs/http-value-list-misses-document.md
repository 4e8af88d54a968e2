# An HTTP search missed a document that matched throughout

`clients/http-value-list-misses-document`. **Open for required bindings.**

**Found by** a model tester of the clients and connectors.

**How it showed.** The owner changed a record from `PACKED` to `NEW` during `status IN ('NEW', 'PACKED')`. The answer was marked complete, and lacked that document. Two codes of one value had the same effect.

**Cause.** `RequestPlanner.addFilters` made one request for each value, and `ScanningStore.findAny` one scan for each operand of an `OR`. The record was in neither list at the time that it was read.

**Options.**

- Repeat the requests until two rounds agree. A record that changes in both rounds is missed by both, and a list that receives inserts never agrees.
- Read one list that holds the record in each of its states. That is exact, so it is used wherever the service has such a list.

**Fix.** Several values are sent only for a field with `immutable: true`. If more than one operand of an `OR` tests a mutable field, `FindAnyScan` evaluates them on one scan of each fragment, with the filters that they share.

**What remains.** A service with a `required_binding` has no such list. Its requests are sent in two rounds, whose rows are united, so one update loses nothing. A record that changes in each round [can still be missed](http-binding-misses-document.md).

Filters on [two endpoints](http-or-across-endpoints-misses-document.md) and [MongoDB without snapshots](standalone-mongodb-misses-document.md) have their own entries.

**Test.** `ChangingRecordTest`, in which six of eight cases failed without the fix. The script `http-binding-misses-document` shows what remains.

**Cost.** Such searches read the list without that filter, and fail if it exceeds `max_rows`. Several values of a mutable binding take twice the requests.
