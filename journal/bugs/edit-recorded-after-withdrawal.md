# An edit is recorded after a shard has gone back

`databases/edit-recorded-after-withdrawal`

**Found by** a model tester of the managed databases.

**How it showed.** While one shard scans an appended collection, the other, which has recorded its checksum, restarts with the earlier file and releases its table. The scan ends, and the edit takes effect. The collection's table has no guard in one shard, queries of it get 500, and a mediator with the earlier file serves nothing.

**Cause.** `ViewActivation` polled the source's nodes before the scan, and recorded the definition after it. The [release](withdrawn-collection-stays-managed.md) assumed that no edit could be recorded while its node ran.

**Fix.** The node [withdraws the attempt](withdrawn-edit-keeps-checksum.md) before it releases a table. That changes the source's entry, so the other node's conditional update fails, and it polls again.

**Test.** `WithdrawnEditTest.forgetsTheChecksumsOfAWithdrawnEdit`, seen to fail without the fix.
