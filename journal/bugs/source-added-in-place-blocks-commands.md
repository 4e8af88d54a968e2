# A source added to the deployed file made `cluster up` and `cluster down` fail

`operator/source-added-in-place-blocks-commands`

**Found by** a model tester of the operator's tools.

**How it showed.** After a source was added to `DIR/federation.yaml`, both commands exited with "no node holds shard 0 of source south".

**Cause.** They loaded the edited file with the old cluster file. A crash between the writes of the two files left the same state.

**Fix.** `cluster up` keeps a copy of the federation file for which it wrote the cluster file, in `run/`. It takes the previous configuration from that copy, and so do `down`, `stop` and `status`.

**Test.** `ClusterEditTest.withdrawsAFailedSourceAndKeepsARangeOfTheClusterFile`.

**Cost.** A directory has the copy only after its first `cluster up` with this release.
