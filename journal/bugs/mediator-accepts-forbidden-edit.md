# A mediator started with a forbidden edit

`operator/mediator-accepts-forbidden-edit`

**Found by** a model tester of the operator's tools.

**How it showed.** A mediator restarted with `DECIMAL(15,4)` instead of `DECIMAL(15,2)` was healthy, answered 1200.50 as 12.0050, and stored 10.00 as 1000.00.

**Cause.** Only source nodes compared their file with an earlier one, and the log recorded field indexes without names or types.

**Fix.** Mediators, view nodes, `import` and `backup` compare their file with every source's recorded definition whenever the log's metadata changes. A source node with an empty directory does so before it applies a commit. `cluster up` and `cluster restart` fail after 10 s instead of waiting 30 minutes for such a node. See [the record of definitions](../cluster-definition.md).

**Test.** `DefinitionTest.refusesEveryProcessWithAForbiddenEdit`.
