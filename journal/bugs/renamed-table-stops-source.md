# A renamed managed PostgreSQL table cannot be mapped again

`operator/renamed-table-stops-source`

**Found by** a model tester of the operator's tools.

**How it showed.** The owner runs `ALTER TABLE orders RENAME TO sales`, and the operator sets `name: sales` and runs `cluster up`. The edit passes the checks, and the node stays `recovering`: `table "orders" is missing or lacks the enabled trigger docfed_guard`. The control (a renamed column) passes. Seen in two separate clusters.

**Cause.** `state.guarded_tables` holds names, and nothing ever removes one (`WriteGuard.recordGuard`, `checkGuards`).

**Fix.** The node records the guard of every mapped table, and checks only the side tables and the tables that are mapped now.

**Test.** `AppendedFieldTest.opensARenamedTableAndRequiresItsGuard`, which failed before the fix.

**Cost.** None.
