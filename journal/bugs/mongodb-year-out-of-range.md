# MongoDB dates outside the years 1 to 9999 were accepted

`mongo-http/mongodb-year-out-of-range`

**Found by** a model tester of the MongoDB and HTTP stores.

**How it showed.** `config check --values` and adoption accepted a BSON date in the year 20239, and answers held `"20239-12-12"` and `"-221-09-04"`.

**Cause.** Only numbers were checked against the range of their type.

**Fix.** `BsonField.checkYear` runs in `config check`, at adoption and in every read of a read-only source, whose filters match such values too. A managed source still reads the rows that an earlier release adopted, because an amendment could not correct a row that cannot be read.

**Test.** `ReadOnlyStoreTest.reportsInvalidDateThatTheFilterWouldHide`.

**Cost.** Two more index ranges in a filter on a date.
