# An OR omitted the filters of an immutable HTTP field

`clients/http-or-omits-immutable-filter`

**Found by** a model tester of the fixes to reads.

**How it showed.** `(customer = 'c1' AND status = 'NEW') OR (customer = 'c7' AND status = 'PACKED')` read the service's whole list, and failed with `LIMIT_EXCEEDED` above `max_rows`, although `customer` had `immutable: true`. The previous release answered it. The [fix for moving records](http-value-list-misses-document.md) had caused it.

**Cause.** Once two operands tested a mutable field, `FindAnyScan` kept only the filters that all operands shared.

**Fix.** Each operand also keeps its filters on immutable fields, because no update moves a record out of such a list. Every list is tested against all operands, and one that another contains is not read. With an immutable `required_binding`, that makes such a search exact, where it took two rounds.

**Test.** `ChangingRecordTest.alternativesSendTheirImmutableFilters`, whose two cases were seen to fail without the fix. 627 random statements then agreed with PostgreSQL.

**Cost.** Up to one scan for each operand, as in the previous release.
