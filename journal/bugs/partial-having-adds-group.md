# A partial answer has a group that the full answer lacks

Fixed.

**How it showed.** With one partition down and `allow_partial`, `GROUP BY carrier HAVING count(*) = 1` returned a carrier that has a second order in the unreachable partition. A filter over a grouped or limited subquery did the same, and so did a histogram of counts. Release c32f41a6 has it too.

**Cause.** The aggregates of a partial answer cover only the known rows. A condition or a group key that read one was decided, although it was unknown. Only joins were checked for such inputs.

**Fix.** `PartialInput` lets an aggregate or a limit reach only the output, through `UNION ALL` at most. The exception is a `HAVING` that more rows cannot make false, such as `count(*) > 5`. A bound on `sum` is none, since values may be negative. Any other plan ignores `allow_partial`.

**Test.** `PartialAnswerTest.failsIfMissingRowsCouldAddARow`. All 16 statements were answered before the fix.
