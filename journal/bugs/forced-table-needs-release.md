# A forced mapping is refused unless the database is released

`known/forced-table-needs-release`

**Found by** the first tests of the fix for [two-shards-pending-mapping](two-shards-pending-mapping.md).

**How it showed.** A forced mapping named a PostgreSQL table with other rows, a column with NULL for a required field, or a MongoDB collection with another document count. The shard refused its database, and queries got 503. Every created document has such a NULL.

**Cause.** The stores check their checksums, counts and values when they open, and did not know of the force.

**Fix.** `StoreProvider.openRemapped` tells them which tables and columns are forced. They adopt a forced table with the rows that it has, and verify the other tables as before. A forced column's values are checked after the amendments are written to it. The list of `RemappedFields` stays in the journal until that check passes, so a restart repeats it.

**Option, not built.** Deleting the checksum before the opening would leave the earlier table unverified if the opening then failed.

**Tests.** Those of a forced table, column and collection in `RemappedDatabaseTest`, each seen to fail without the fix. `refusesAForcedColumnWithAValueOutsideTheView` keeps the deferred check.

**Cost.** None without a forced mapping.
