# A foreign table's conditions ran under another collation

**Found by** a model tester who read the documentation of `postgres_fdw`.

**How it showed.** The local database had the collation C, and the remote one en-US. `LIKE 'a000%'` returned 20 rows instead of 10, and `ORDER BY` with `LIMIT` the wrong ones, in complete answers. A case-insensitive remote collation made `=` match too many rows.

**Cause.** A column with a code point collation was compared without `COLLATE "C"`. `postgres_fdw` sends such a condition to its server, assuming that the declared collation is the remote one.

**Fix.** The text of a relation that reads a foreign table passes through `convert_to` and `convert_from`. They are not immutable, so no comparison of their result is sent. Equality is also sent as it is, because any collation's equality includes the exact one. A view counts if the catalog shows that it reads a foreign table, or if it calls a set-returning function in a database that has one.

**Rejected.** `COLLATE "C"` alone: by the wrapper's rules, an expression is safe to send if its collation is the column's own, which a declared `COLLATE "C"` makes it.

**Test.** `ForeignTableTest`, whose five cases failed without the fix.

**Cost.** A search by prefix, or in the order of text ids, reads all candidate rows from the remote server. Under other local collations it always did.
