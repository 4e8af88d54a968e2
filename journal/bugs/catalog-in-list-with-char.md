# A catalog query's `IN` list with a `"char"` element differed from PostgreSQL

**Id:** `known/catalog-in-list-with-char`

**Found by** a model tester of the known defects.

**How it showed.** `'v' IN ('r'::"char", 'view')` was false. PostgreSQL converts the whole list to `"char"`, and answers true.

**Cause.** Each element was compared alone, with its own types.

**Fix.** As in PostgreSQL, two or more elements without column references first take one type with the left operand.

**Test.** `PostgresCatalogTest.computesAsPostgresqlDoes`. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
