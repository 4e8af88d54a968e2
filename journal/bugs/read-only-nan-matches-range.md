# NaN in read-only PostgreSQL matched a range

`leads/read-only-nan-matches-range`

**Found by** a model tester who followed up earlier leads.

**How it showed.** A `numeric(12,2)` column held NaN. The row matched `total > 1000`, and `total < 1000` omitted it, both in complete answers.

**Cause.** `ValueCheck` tested matched rows only for too many digits.

**Fix.** An inequality fails for any NaN among its candidates, and for a matched value beyond the range of the field. An equality still passes over NaN, which equals no value in any order.

**Test.** `ValueCheckTest.reportsInvalidValueInAnInequality`.

**Cost.** An inequality on a read-only `numeric`, date or timestamp column takes up to two more statements.
