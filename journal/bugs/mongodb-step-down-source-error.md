# A planned MongoDB step-down gave 502

`mongo-http/mongodb-step-down-source-error`

**Found by** a model tester of the MongoDB and HTTP connectors.

**How it showed.** During `replSetStepDown`, a query with `allow_partial` got 502 `SOURCE_ERROR` with code 13435.

**Cause.** The driver wraps a failed `find` or `getMore` in `MongoQueryException`, and the list of transient codes lacked those of a changed primary.

**Fix.** Those codes, and those of a lost cursor, mean `SOURCE_UNREACHABLE`.

**Test.** `ReplicaSetFaultTest.queryThatAChangeOfPrimaryEndsIsUnreachable`.

**Cost.** None.
