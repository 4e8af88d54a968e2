# The side schema came first in the search path

`postgres/release-drops-created-tables`, `postgres/side-table-shadows-owner-table`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** With `user: docfed` and the default `side_schema`, `create_tables` created `docfed.orders`, so the manual's release command, `DROP SCHEMA docfed CASCADE`, dropped all rows. An owner's table `public.documents` could not be managed: the node reported that it lacked its columns.

**Cause.** The default `search_path` is `"$user", public`. Once the node had created the schema `docfed`, that schema came first.

**Fix.** `SearchPath` moves `"$user"` to the end if it is a side schema of any source, or does not exist yet. It is not removed, because existing installations have tables there. No mapping resolves to a side table. New tables go to the first writable schema that is no side schema, or to `SIDE_SCHEMA_data`, because PostgreSQL 15 grants no `CREATE` on `public`. The node moves the tables that it created earlier, refuses to adopt a table in a side schema, and warns about a managed one that it cannot move.

**Test.** `SideSchemaTest`.

**Cost.** Other readers of `docfed.orders` need its new name.
