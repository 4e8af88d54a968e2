# A MySQL trigger wrote half of an amendment to another live source

**Found by** a model that listed the known issues.

**How it showed.** A trigger copied a total into a table of a second source. After 29 of 30 amendments, the next answer had only one of the two writes.

**Cause.** Each source commits its own part of the transaction, and the first looked only at its own tables.

**Fix.** The stream reports which other tables the prepared transaction has written rows of. If another live source maps one, the amendment is rolled back and refused, as in PostgreSQL. Tables are compared by database and name, because two URLs can denote one server.

**What remains.** A table of the same name on another server is refused too. A cascade that is missing from the log, and a trigger that writes another source's column of a table that both map, are not seen.

**Test.** `AmendmentTest.refusesATriggerThatWritesTheTableOfAnotherLiveSource` of the MySQL store. It failed without the fix.
