# A document without an optional property could not be amended

`mongo-http/mongodb-absent-property-refuses-amendment`

**Found by** a model tester of the MongoDB and HTTP stores.

**How it showed.** Under the validator `note: {bsonType: string}`, every amendment of a document without `note` got 400, even one at another source. Without a validator, amendments added nulls and changed the BSON types of untouched numbers.

**Cause.** Every write set every mapped property, and NULL as BSON `null`.

**Fix.** Only changed properties are written. A NULL is omitted or removed where the validator's `bsonType`, `type`, `enum`, `$type` or `$in` excludes null, in amendments and imports. Elsewhere it is still written as null, which a required property needs.

**Test.** `OwnerDocumentTest.omitsNullThatTheValidatorRefuses`.

**Cost.** None.
