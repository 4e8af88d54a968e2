# A rebaseline's requests turn JSON's null into SQL's

Fixed.

**Found by** a model tester, on legacy tables.

**How it showed.** An amendment stores JSON's `null` in a nullable JSON field, and a rebaseline accepts an older dump. The exported requests succeeded, but stored SQL's NULL.

**Cause.** They lacked [`_json_nulls`](json-null-lost-in-export.md), which only `create` accepted.

**Fix.** `set`, `insert` and `upsert` accept that key, and the requests have it.

**Test.** `PostgresRebaselineTest.exportsRequestsThatKeepJsonNulls`.
