# A renamed MongoDB property read as NULL

`mongo-http/mongodb-renamed-property-reads-null`

**Found by** a model tester of the MongoDB and HTTP stores.

**How it showed.** The owner renamed a nullable property and an array in all documents. Until the node restarted, complete answers had NULLs and no items.

**Cause.** `PropertyCheck` kept a confirmed path for the life of the process.

**Fix.** It keeps the `_id` of one document that had the property, looks that up in each subquery, and searches again if it no longer has it.

**Test.** `PropertyCheckTest.failsReadWhileAPropertyIsRenamed`.

**Cost.** One lookup by `_id` for each nullable field and array that a subquery reads, unless it has `may_be_absent`.
