# Removing a capability failed queries during the rolling restart

`operator/narrowed-capabilities-fail-queries`, `views/capability-edit-fails-queries`

**Found by** a model tester of the operator's tools, and a model tester of the materialized views.

**How it showed.** With two replicas and two mediators, removing `range: [total]` made about a quarter of the searches fail with 502, "it has no RANGE filter", from the source's restart until the mediators'.

**Cause.** Sources restart first, and enforced the new capabilities while the mediators still planned with the old ones.

**Fix.** The recorded definition has the capabilities with which mediators plan. A node that starts with narrower ones accepts both until its next restart, and records its own once no mediator is outdated. See [the record of definitions](../cluster-definition.md).

**Test.** `DefinitionTest.keepsAnswersRightWhileEditsRollThroughTheCluster`.

**Cost.** A removed capability is in use until the mediators have restarted, without its index. After that, a restarted node enforces the removal, as the edit asked. A mediator that missed the rolling restart then gets 502 for such subqueries, with a message that says to restart it.
