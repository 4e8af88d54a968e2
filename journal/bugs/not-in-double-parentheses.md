# `NOT IN ((SELECT ...))` dropped rows

**Id:** `sql/not-in-double-parentheses`

**Found by** a model tester of the sql area.

**How it showed.** With a second pair of parentheses, as SQLAlchemy writes them, `NOT IN` of an empty subquery matched 0 of 60 dossiers, and a subquery of several rows failed.

**Cause.** The text parses as a list of one scalar subquery, which is NULL without a row.

**Fix.** `PredicateAnalyzer` takes a lone parenthesized subquery for the subquery of `IN`, `ANY` or `ALL`. The compiler of catalog queries had the same mistake, and has the same fix.

**Test.** `PostgresConformanceTest.combinationsGiveTheSameRows`, with the statements of `CombinationGenerator.combineParenthesizedSubqueries`. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
