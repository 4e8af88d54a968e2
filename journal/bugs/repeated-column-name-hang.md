# Repeated long column names blocked all large statements

`access/repeated-column-name-hang`

**Found by** a model tester of the access area.

**How it showed.** `WITH t AS (SELECT 1 AS "<200,000 characters>") SELECT *, *, ... FROM t` with 1,600 stars held the lock under which large statements are analyzed, and ignored its timeout.

**Cause.** The search for a free JSON key restarted at the suffix 2 for each repeated name, so it copied the name 1.3 million times, and kept 1,600 copies.

**Fix.** The search continues from each name's last suffix, and a result's column names are limited to 1,048,576 characters in total. The wait for the lock still has no deadline.

**Test.** `EvaluationLimitsTest.repeatedColumnNamesAreLimitedInTotalLength`.

**Cost.** Such statements get `LIMIT_EXCEEDED`.
