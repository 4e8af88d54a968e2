# A changed shard count in the cluster file hid rows

`operator/shard-count-edit-loses-rows`

**Found by** a model tester of the operator's tools.

**How it showed.** With `warehouse: 3` instead of `2` and a new node, every node was `ready`, and 1,977 of 3,000 documents came back without items in a complete answer. Amendments went to the wrong shard.

**Cause.** Only the old shards' directories knew the count of the first range, and those nodes were not restarted.

**Fix.** The count is part of the recorded definition, so the new node and the mediator both refuse. In an upgraded cluster only shard 0 writes the first entry, because a node that was added with the wrong count would otherwise record it. See [the record of definitions](../cluster-definition.md).

**Test.** `DefinitionTest.refusesEveryProcessWithAForbiddenEdit`.

**Cost.** Amendments that an earlier release sent to the wrong shard are not moved. They are in the documents' history.
