# An edited mapping changed managed values without a commit

`operator/mapping-edit-stale-view`, `postgres/mapping-edit-stale-view`

**Found by** a model tester of the operator's tools, and a model tester of the PostgreSQL sources.

**How it showed.** After `time_zone` or `unit` of a managed PostgreSQL source was corrected, a materialized view stayed `ready` with the old values: one query gave 59 rows by default and 119 with `use_views: false`.

**Cause.** Nothing recorded the mapping, although views, history and backups hold the values that it produces.

**Fix.** The mapping is part of the recorded definition. `MappingChange` refuses another unit, format, constant, id translation or meaning of a code, and allows added codes. For other names, `time_zone` and `types`, it reads all rows under both mappings and compares them. If the old names no longer exist, the store's own checksum decides. `force-adoption` replaces the recorded mapping and rebuilds the views. The first entry also rebuilds them, which repairs views that are already stale. See [the record of definitions](../cluster-definition.md).

**Test.** `DatabaseEditTest.refusesAMappingThatChangesValuesUnlessTheAdoptionIsForced` and `acceptsAnAddedCodeAndARenamedColumnButNoOtherColumn`.

**Cost.** An edit that needs the comparison scans the database in `cluster up`, and again at each node. Views of external sources are rebuilt once after the upgrade.
