# A publication of all tables stopped a managed source

`postgres/publication-stops-node`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** After `CREATE PUBLICATION ... FOR ALL TABLES`, the node stayed `recovering` with "cannot update table state because it does not have a replica identity".

**Cause.** The state table and the staged id tables have no key.

**Fix.** They get `REPLICA IDENTITY FULL`, existing ones too.

**Test.** `TrialTest.worksWithPublicationOfAllTables`.

**Cost.** None.
