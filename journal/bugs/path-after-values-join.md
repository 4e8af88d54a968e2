# A path from a document that was outer-joined on a `VALUES` column was empty

**Id:** `sql/path-after-values-join`

**Found by** a model tester of the sql area.

**How it showed.** After `JOIN (VALUES ...) limits ... LEFT JOIN dossiers heavy ON ... AND heavy.weight > limits.weight`, a count over `heavy.payments` in the select list was 0 instead of 70.

**Cause.** The path copied the outer join's condition without the scope's substitutions, so it read a slot of the list that nothing binds.

**Fix.** `FromClause.addTable` substitutes it, as column references do. It was the only reader of that condition outside the join itself.

**Test.** `PostgresConformanceTest.pathFromADocumentThatIsOuterJoinedOnAValuesColumnHasItsItems`. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
