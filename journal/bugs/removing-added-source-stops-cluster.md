# Removing a read-only source that was added later stopped the cluster

`operator/removing-added-source-stops-cluster`

**Found by** a model tester of the operator's tools.

**How it showed.** After the source was moved to `removed_sources`, every mediator refused every request with "shard south holds data", and the earlier file was refused too.

**Cause.** An added external source has the commit that attached it, and `HeadTracker` refused a commit at any shard that the file lacks.

**Fix.** `HeadTracker` skips the shards of removed sources. The recorded definition ensures that only a read-only source can be removed. The earlier file is accepted again, because edits are now compared with what the nodes have accepted.

**Test.** `DatabaseEditTest.removesAReadOnlySourceThatWasAddedLater`.
