# A source's error named the id of a hidden document

`clients/source-error-names-hidden-id`

**Found by** a model tester of the clients area.

**How it showed.** An HTTP header endpoint listed two different records with one id, and a row filter hid both. That user's listing got `502 source h: the service sent two different rows of orders with one key for document 987654321`.

**Cause.** The message was not a `StoredValueException`, whose data a node logs and omits from its answer. Nor were those of an HTTP response that fails for a path with `{id}`, a PostgreSQL sum that does not fit its field, and a MongoDB property that is no array of documents. The tester's queries did not reach those three with a hidden document.

**Fix.** All four are `StoredValueException`s. A client gets the endpoint's configured path instead of the requested one.

**Test.** `HttpStoreTest.redactsTheIdOfAnInvalidResponse`, `ColumnTypeTest.redactsTheIdOfASumThatDoesNotFit` and `InvalidArrayTest`, which all failed before the fix.

**Cost.** Administrators too must read these ids in the source node's log.
