# `cluster up` deleted a range of the cluster file

`operator/up-forgets-added-range`

**Found by** a model tester of the operator's tools.

**How it showed.** A range was added to `cluster.yaml` as the manual says. The next `cluster up` rewrote that file without it, and waited while the mediator refused every request.

**Cause.** The command generated `shards` and `nodes` from the federation file alone, and compared only the first range.

**Fix.** It keeps the cluster file's later ranges and their nodes' names, and refuses an edit that removes or changes an active range. `backup.properties` now lists each source's shards, which a restore into a new directory needs.

**Test.** `ClusterEditTest.withdrawsAFailedSourceAndKeepsARangeOfTheClusterFile`.
