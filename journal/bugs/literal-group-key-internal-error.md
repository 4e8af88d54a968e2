# A literal group key caused an internal error

**Id:** `sql/literal-group-key-internal-error`

**Found by** a model developer who read the planner and compared it with PostgreSQL.

**How it showed.** `SELECT '=', count(*) IN (SELECT weight FROM dossiers) FROM dossiers GROUP BY 1` failed with `XX000`.

**Cause.** `GroupingBuilder.rewrite` replaced every equal literal by the key's slot, including the one that names the operator of `IN`.

**Fix.** Literals are not replaced.

**Test.** `PostgresConformanceTest.edgeCasesGiveTheSameRows`. It was seen to fail without the fix.

**Cost.** None.
