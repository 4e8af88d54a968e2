# A filter pushed to MongoDB hid invalid rows

`mongo-http/mongodb-filter-hides-invalid-row`

**Found by** a model tester of the MongoDB and HTTP stores.

**How it showed.** Complete answers omitted a document with `"2024-3-5"` under `format: YYYY-MM-DD`, with text where a dotted path expects a document, or with an array among its items. Without pushdown they got `SOURCE_ERROR`.

**Cause.** `FilterTranslator.matchInvalid` tested only the BSON type at the end of the path, codes and non-finite numbers.

**Fix.** It also matches text and numbers that spell no calendar date, a parent that is no document, and items that are no array of documents. A filter on a numeric date within an array of items is evaluated in the node.

**Test.** `ReadOnlyStoreTest.reportsInvalidDateThatTheFilterWouldHide` and `reportsItemsThatAreNoArrayOfDocuments`.

**Cost.** No index range serves the new conditions, so filters on formatted dates, dotted paths and nested items can scan the collection. That was not measured.
