# A PostgreSQL client with a row limit got no warning about read-only sources

`clients/row-limit-omits-unversioned-warning`

**Found by** a model tester of the clients.

**How it showed.** asyncpg's `fetchrow`, or JDBC's `setMaxRows`, on a read-only source returned the row without the warning that names the source.

**Cause.** The warning was sent only with the last row of a portal.

**Fix.** It is sent with each batch that has read a further read-only source.

**Test.** `OwnerTransactionTest.clientThatStopsAtARowIsWarnedOfTheReadOnlySource`.

**Cost.** None.
