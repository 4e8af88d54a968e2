# An owner's index stopped a managed MongoDB source

`mongo-http/mongodb-index-blocks-commit`

**Found by** a model tester of the MongoDB and HTTP stores.

**How it showed.** An amendment got 200 although a text index refused its language, a 2dsphere index its latitude, a new unique index its value, or the server its size. The node could never apply it, and every query got 503.

**Cause.** There was no trial: only the validator was evaluated.

**Fix.** `ChangeTrial` applies the changes in a transaction that it aborts, and reserves the values of unique indexes that were added while the node ran. An import's staged rows are copied into a collection that has the text and geospatial indexes.

**Test.** `OwnerDocumentTest.refusesRowThatATextIndexRefuses` and `triesAndReservesValuesOfUniqueIndexThatIsAddedWhileOpen`.

**Cost.** Each amendment is written twice, and its trial waits for the commit in progress.
