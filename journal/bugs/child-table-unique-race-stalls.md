# A unique index on an inheriting table was not reserved

`postgres/child-table-unique-race-stalls`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** Four clients set one value on four rows of a child table at once. All got 200, and the node stayed `recovering`.

**Cause.** The constraints were listed with `pg_partition_tree`, which omits inheriting tables.

**Fix.** Indexes, foreign keys and the objects that need an import's trial are listed for all descendants.

**Test.** `TrialTest.reservesValueOfUniqueIndexOnChildTable`.

**Cost.** None.
