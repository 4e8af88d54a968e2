# The side schema came first in the search path

`postgres/release-drops-created-tables`, `postgres/side-table-shadows-owner-table`, and the regressions `verify-databases/read-only-role-schema-ignored` and `verify-databases/upgrade-loses-role-schema-tables`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** With `user: docfed` and the default `side_schema`, `create_tables` created `docfed.orders`, so the manual's release command, `DROP SCHEMA docfed CASCADE`, dropped all rows. An owner's table `public.documents` could not be managed: the node reported that it lacked its columns.

**Cause.** The default `search_path` is `"$user", public`. Once the node had created the schema `docfed`, that schema came first.

**Fix.** `SearchPath` moves `"$user"` to the end if it is a side schema of any source, or does not exist yet. It keeps its position while it holds a mapped relation. The first version moved it in any case, and put tables in `public`; a model tester of the fix found that a read-only source then read past a masking view, and that an upgraded source lost its table to another relation of that name. No mapping resolves to a side table. Such a role's tables go to `SIDE_SCHEMA_data`, which then comes first in the path. The node moves the tables that it created earlier, refuses to adopt a table in a side schema, and warns about a managed one that it cannot move.

**Test.** `SideSchemaTest`.

**Cost.** Other readers of `docfed.orders` need its new name.
