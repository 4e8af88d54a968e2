# `[[:lower:]]` ignored the case-insensitive flag

**Id:** `sql/regex-lower-class-ignores-case-flag`

**Found by** a model tester of the sql area.

**How it showed.** `trader_id ~* '^[[:lower:][:digit:]]+$'` matched 0 rows where PostgreSQL matched 127.

**Cause.** The translator emitted `\p{Ll}`, and relied on RE2/J to fold it.

**Fix.** `RegexTranslator` handles letter case itself ([regex-case-folding-hang](regex-case-folding-hang.md)), and then reads `lower` and `upper` as all letters, as PostgreSQL does.

**Test.** `PostgresConformanceTest.combinationsGiveTheSameRows`, with the statements of `CombinationGenerator.combineTextFunctions`. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
