# One MongoDB value of another type keeps an upgraded source from starting

`mongo-http/upgrade-stops-at-mongodb-type`

**Found by** a model tester of the mapping area.

**How it showed.** The released build appended `note: VARCHAR?`, and one document has a number there. After the upgrade, the node stayed `recovering`, `cluster up` did not return, and queries got 503. No release had the bug.

**Cause.** [The upgrade's scan](upgrade-keeps-appended-rows-unrecorded.md) tolerates a `StoredValueException`, but a wrong BSON type was a plain `SOURCE_ERROR`.

**Fix.** It is now a `StoredValueException`, like any other value that does not fit. Catching every `SOURCE_ERROR` would skip the checksum after a server's error too.

**Test.** `RemappedDatabaseTest.upgradeToleratesAnotherBsonTypeInAnEarlierAppendedField`.

**Cost.** A query that fails on such a value is now logged, and its message refers to the log.
