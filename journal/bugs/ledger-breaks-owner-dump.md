# The ledger made the owner's `pg_dump` fail

**Found by** a model tester of live PostgreSQL sources.

**How it showed.** `permission denied for table docfed_shop_ledger`, for an owner who is no superuser.

**Cause.** docfed created the table under its own role, and granted nothing.

**Fix.** Whenever it updates a ledger that its role owns, it grants `SELECT`, `INSERT`, `DELETE` and `TRUNCATE` to the owners of the database and of the mapped tables that cannot read it. An existing ledger gets the grants after its next amendment.

**Test.** `LiveRestoreTest.theOwnerOfAMappedTableMayDumpTheLedger`.
