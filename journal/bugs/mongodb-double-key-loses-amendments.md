# MongoDB lost amendments of items whose key is a double

`mongo-http/mongodb-double-key-loses-amendments`

**Found by** a model tester of the MongoDB and HTTP stores.

**How it showed.** A `DECIMAL` key was stored as the doubles 1.1 and 2.3. A delete of one and an upsert of the other both got 200, and every later query showed the old rows. The collection then held two rows for 2.3.

**Cause.** Rows were matched by a Decimal128, which does not equal the nearest double.

**Fix.** `BsonField.listEqualValues` matches both forms, and `RowWriter` updates the documents that it has found by `_id`. Where the bug has left two rows for one key, it changes or deletes both. A forced adoption replays the lost amendments.

**Test.** `OwnerDocumentTest.matchesKeyThatIsStoredAsDouble`.

**Cost.** None.
