# `to_timestamp` read 15:06 as 05:06, and `width_bucket` left its range

Fixed.

**Found by** a model tester of reports.

**How it showed.** With the template `YYYY-MM-DD"T"HH24:MI` and a space in the text, the hour lost its first digit. `width_bucket` of very large `DOUBLE` values returned 0, the count plus one, or 2^63 - 1. `power(-1, 'Infinity')` was NaN.

**Cause.** The parser skipped spaces before every token, and then consumed one more character for the template's letter. `width_bucket` multiplied before it divided, and did not limit the result.

**Fix.** The parser counts the characters that it has skipped beyond the template's, and each satisfies one literal character. Quoted separators count as such characters. `width_bucket` halves its operands if a term overflows, and never exceeds the count.

**Tests.** `PostgresConformanceTest.timeTemplatesGiveTheSameTimeOrAnError` compares 432 combinations of separators with PostgreSQL. It and `widthBucketOfExtremeDoublesIsWithinTheCount` failed without the fix.
