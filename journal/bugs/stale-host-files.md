# A machine's older files stopped its agent, or kept a removed node running

Fixed.

**Found by** a model tester of placement.

**How it showed.** After a split, an operator added a range. Or all replicas of a source had moved, and the operator removed it. Every machine whose files were not edited then failed with "no node holds shard", in its agent and in `cluster start`. A node that `cluster apply` removed kept running on another machine. And a listed node of a source that was not applied yet failed `status`, `sql` and `down`.

**Cause.** Each load required the merged files to be a complete definition, although only the commit log's decides what runs.

**Fix.**
- Beside a `placement.json`, only files that become a definition need a node for each shard. A load ignores the nodes of an unknown source, with a warning.
- An agent adds its own machine's removed nodes to `placement.json`, so the controller retires them. It handles each version once, and takes back a node that a proposal names, so that an operator can add it again.
- An agent whose files do not load keeps the last valid ones, less the removed nodes, and reports that.

Putting all of an operator's changes into `placement.json` was rejected: it applies to the file that the operator edits, so no added node could be removed there.

**Tests.** `PlacementFileTest.filesRunWithoutTheNodesOfARangeThatWasAddedElsewhereButDefineNothing`, `PlanCommandTest.listedNodeOfASourceThatIsNotAppliedYetIsIgnored`, and `HostFilesTest`, which replaces a script that was expected to fail.
