# A forced adoption stopped a MongoDB node

`operator/forced-adoption-stops-mongodb-node`

**Found by** a model tester of the operator's tools, who repeated a passing run after 42a8e4db.

**How it showed.** Two MongoDB sources with earlier amendments were released and adopted again. Both nodes exited with "Attempted access outside owning thread".

**Cause.** That commit made the merged changes a list that decodes `RowSpool`'s mapped file on access. The mapping was confined to one thread, and the MongoDB store reads changes on another. Only PostgreSQL had a test of a forced adoption.

**Fix.** The mapping's arena is shared.

**Test.** `AdoptionTest.forcedAdoptionOfMongoDatabaseReplaysAnAmendment`, which failed before the fix.

**Cost.** Closing a shared arena briefly synchronizes the JVM's threads, once for each replayed or staged document. Not measured.
