# A waiting `cluster up` deleted a cluster that held data

`operator/waiting-up-deletes-data`

**Found by** a model tester of the operator's tools.

**How it showed.** The first `cluster up` waited for a source whose database was down, while the other nodes acknowledged an import and an amendment. After `cluster down` in another terminal, the waiting command saw its nodes exit and deleted `nodes/`, the secrets and the configuration.

**Cause.** `ClusterStartup` took an unavailable commit log for an empty one unless every node had been ready.

**Fix.** The directory is deleted only on proof. Either no commit-log node, or no other node, ever started; or, after the mediators and sources have stopped, no commit touches a shard, the log has no user, and the command itself takes the next commit, so that a staged import cannot commit after the check. A log whose processes all run gets 30 s to elect a leader.

**Test.** `FirstStartTest.stopDuringTheFirstStartKeepsAnImport`.

**Cost.** A first start that fails because one commit-log node exits now keeps the directory, and says so.
