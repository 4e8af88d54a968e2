# A record's own id replaced the id in the path

`mongo-http/http-record-id-overrides-path`

**Found by** a model tester of the MongoDB and HTTP stores.

**How it showed.** The identity was named `id`, and each record of `/orders/{id}/items` had its own key `id`. Order 1 had no items, and order 2 had an item of order 1, in a complete answer.

**Cause.** `Endpoint.readId` preferred the record's property, and never compared it with the path.

**Fix.** For an item, a property named `id` or `_id`, or one that is also mapped to a field, is its own, so the path decides. Any other identity that differs from the path in more than letter case is a `SOURCE_ERROR` that names the option to set. Trusting the path always would hide a service that ignores it.

**Test.** `InvalidRecordTest.assignsItemsToTheIdInThePath`.

**Cost.** None.
